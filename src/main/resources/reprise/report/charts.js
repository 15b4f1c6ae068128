// Draws throughput and latency over time, from the runs in the element's data-series.
for (const box of document.querySelectorAll(".charts")) {
  const runs = JSON.parse(box.dataset.series);
  const colours = ["#2563c9", "#e59a1c"];
  const width = box.clientWidth > 720 ? Math.floor(box.clientWidth / 2) - 9 : box.clientWidth;
  const draw = (title, measures) => {
    const lines = runs.map(run => [
      run.points.map(point => point.second),
      ...measures.map(measure => run.points.map(measure.of)),
    ]);
    const series = runs.flatMap((run, i) =>
      measures.map(({ label, dash }) => ({ label: run.name + label, stroke: colours[i], width: 1.5, dash })));
    const axis = { grid: { stroke: "#eef1f5" }, stroke: "#5d6878" };
    new uPlot({
      title, width, height: 220,
      scales: { x: { time: false }, y: { range: (_, low, high) => [0, high * 1.1 || 1] } },
      axes: [axis, { ...axis, size: 64 }],
      series: [{ label: "second" }, ...series],
    }, uPlot.join(lines), box);
  };
  const millis = field => point => point[field] > 0 ? point[field] / 1000 : null;
  draw("Requests a second", [{ label: "requests", of: point => point.requests_per_second }]);
  draw("Latency in the database, ms", [
    { label: "p50", of: millis("p50_micros") },
    { label: "p99", of: millis("p99_micros"), dash: [4, 4] },
  ]);
}

// Draws latency against load, from the paced ones among the element's data-trials.
for (const box of document.querySelectorAll(".load")) {
  const trials = JSON.parse(box.dataset.trials).filter(trial => trial.speed > 0);
  const millis = field => trials.map(trial => trial.latency[field] / 1000);
  const axis = { grid: { stroke: "#eef1f5" }, stroke: "#5d6878" };
  const line = { stroke: "#2563c9", width: 1.5, points: { show: true } };
  const fromZero = { range: (_, low, high) => [0, high * 1.1 || 1] };
  new uPlot({
    title: "Latency in the database, ms", width: box.clientWidth, height: 300,
    scales: { x: { time: false, ...fromZero }, y: fromZero },
    axes: [{ ...axis, label: "times production's pace" }, { ...axis, size: 64 }],
    series: [{ label: "speed" }, { ...line, label: "p50" }, { ...line, label: "p99", dash: [4, 4] }],
  }, [trials.map(trial => trial.speed), millis("p50_micros"), millis("p99_micros")], box);
}
