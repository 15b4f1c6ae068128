@import reprise.report.*
@param Mismatch mismatch
!{PathDrawing drawing = PathDrawing.of(mismatch);}
<article>
  <h3>Request ${mismatch.request()} <span>session ${mismatch.session()}@if(mismatch.cause() != mismatch.request()), follows from request ${mismatch.cause()}@endif</span></h3>
  <p class="note">${mismatch.name()} ${mismatch.origin()}</p>
  @template.results(mismatch)
  <h4>Path <span>${mismatch.fromBase() ? "from the base: no captured commit changed what it read" : "from the commit that it should have seen"}</span></h4>
  <svg class="path" width="100%" height="${drawing.stops().size() * PathDrawing.ROW_HEIGHT}" role="img" aria-label="The path of predecessors">
    @for(int i = 1; i < drawing.stops().size(); i++)
      !{PathDrawing.Stop from = drawing.stops().get(i - 1); PathDrawing.Stop to = drawing.stops().get(i);}
      <line class="${from.x() == to.x() ? "order" : "edge"}" x1="${from.x()}" y1="${from.y()}" x2="${to.x()}" y2="${to.y()}"></line>
    @endfor
    @for(PathDrawing.Stop stop : drawing.stops())
      <circle class="${stop.skipped() > 0 ? "skipped" : stop.id() == mismatch.request() ? "wrong" : stop == drawing.stops().getFirst() && !mismatch.fromBase() ? "source" : "hop"}" cx="${stop.x()}" cy="${stop.y()}" r="6"></circle>
      <text x="${drawing.textX()}" y="${stop.y() + 4}">@if(stop.skipped() == 0)<tspan>${stop.id()}</tspan> @endif${stop.caption()}</text>
    @endfor
  </svg>
  @if(mismatch.command() != null)
    <p class="note">To see it again: <code>${mismatch.command()}</code></p>
  @endif
</article>
