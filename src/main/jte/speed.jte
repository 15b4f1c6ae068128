@import reprise.report.*
@param Speed speed
!{long total = speed.databaseMicros() + speed.graphMicros() + speed.replayerMicros();}
<h2>Speed</h2>
<p class="${speed.limit().isWarning() ? "warning" : "plain"}">${speed.limit().sentence}</p>
<div class="bar">
  <div class="database" style="width: ${HtmlPage.percent(speed.databaseMicros(), total)}"></div>
  <div class="graph" style="width: ${HtmlPage.percent(speed.graphMicros(), total)}"></div>
  <div class="replayer" style="width: ${HtmlPage.percent(speed.replayerMicros(), total)}"></div>
</div>
<p class="note">
  Summed over all requests:
  <span class="key database"></span>in the database ${Words.duration(speed.databaseMicros())}
  <span class="key graph"></span>waiting on the graph ${Words.duration(speed.graphMicros())}
  <span class="key replayer"></span>in the replayer ${Words.duration(speed.replayerMicros())}
  <br>From ready to sent: p99 ${Words.duration(speed.readyToSent().p99Micros())}, at most ${Words.duration(speed.readyToSent().maxMicros())}.
  @if(speed.behindSchedule().count() > 0)
    Behind schedule: p99 ${Words.duration(speed.behindSchedule().p99Micros())}, at most ${Words.duration(speed.behindSchedule().maxMicros())}.
  @endif
</p>
@template.time(speed.time())
@template.charts(HtmlPage.withProduction(speed))
!{boolean timed = speed.statements().stream().anyMatch(shape -> shape.production().timed());}
!{boolean compared = timed && speed.timedAlike();}
<h2>Statements <span>${compared ? "by time lost or gained, production → replay" : timed ? "by total time, production → replay" : "by total time; the capture holds no latencies"}</span></h2>
@if(timed && !compared)
  <p class="warning">Do not set these latencies against each other. Production's include the hops from a gateway to the store, and the replay's do not. To judge speed, compare two replays.</p>
@endif
@if(speed.onReplicas().isPresent())<p>${speed.onReplicas().get()}</p>@endif
<table class="figures">
  <tr><th class="text">Statement</th><th>Count</th><th>p50</th><th>p99</th><th>Total</th>@if(compared)<th>Change</th>@endif</tr>
  @for(Speed.Shape shape : HtmlPage.first(speed.statements()))
    <tr>
      <td class="text"><code>${Words.label(shape.statement(), 200)}</code></td>
      @template.latencies(shape.production(), shape.replay())
      @if(compared)<td class="${shape.lostMicros() > 0 ? "bad" : "good"}">${Words.signedDuration(shape.lostMicros())}</td>@endif
    </tr>
  @endfor
</table>
@template.more(speed.statements().size())
