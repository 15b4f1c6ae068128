@import reprise.report.*
@param Speed.Latency before
@param Speed.Latency after
<td>${Words.count(after.count())}</td>
<td>@if(before.timed())<span>${Words.duration(before.p50Micros())} →</span> @endif${Words.duration(after.p50Micros())}</td>
<td>@if(before.timed())<span>${Words.duration(before.p99Micros())} →</span> @endif${Words.duration(after.p99Micros())}</td>
<td>@if(before.timed())<span>${Words.duration(before.totalMicros())} →</span> @endif${Words.duration(after.totalMicros())}</td>
