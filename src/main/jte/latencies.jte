@import reprise.report.*
@param Speed.Latency before
@param Speed.Latency after
<td>${Words.count(after.count())}</td>
<td><span>${Words.duration(before.p50Micros())} →</span> ${Words.duration(after.p50Micros())}</td>
<td><span>${Words.duration(before.p99Micros())} →</span> ${Words.duration(after.p99Micros())}</td>
<td><span>${Words.duration(before.totalMicros())} →</span> ${Words.duration(after.totalMicros())}</td>
