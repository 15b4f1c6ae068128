@import reprise.report.*
@param Headroom headroom
@template.page(title = "Reprise: headroom for " + headroom.capture(), body = @`
<header class="${headroom.speed() == 0 || headroom.limit().isWarning() ? "inconclusive" : headroom.speed() < 1 ? "regressions" : "consistent"}">
  <h1>${headroom.speed() == 0 ? "no pace was kept" : Headroom.inWords(headroom.speed()) + " times production's pace"}</h1>
  <p>${headroom.headline()}</p>
  <p class="note">${headroom.explanation()}</p>
</header>
<div class="load" data-trials="${HtmlPage.json(headroom.trials())}"></div>
<table class="figures">
  <tr><th class="text">Run</th><th>Speed</th><th>Requests a second</th><th>p50</th><th>p99</th><th>p90 late</th><th>Outcome</th><th>Limit</th></tr>
  @for(Headroom.Trial trial : headroom.trials())
    <tr>
      <td class="text"><a href="../${trial.run()}/report.html">${trial.run()}</a></td>
      <td>${Headroom.inWords(trial.speed())}</td>
      <td>${Words.count(trial.requestsPerSecond())}</td>
      <td>${Words.duration(trial.latency().p50Micros())}</td>
      <td>${Words.duration(trial.latency().p99Micros())}</td>
      <td>${trial.speed() == 0 ? "" : Words.duration(trial.lateMicros())}</td>
      <td class="${trial.keptUp() ? "good" : "bad"}">${trial.outcome()}</td>
      <td>${Words.lower(trial.limit())}</td>
    </tr>
  @endfor
</table>
`)
