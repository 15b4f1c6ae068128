@import reprise.report.*
@param String side
@param Result result
@param Result other
<div class="result ${side}">
  <h4>${side} <span>${result.summary()}@if(!result.rows().isEmpty() && result.rows().size() < result.rowCount()), ${result.rows().size()} shown@endif</span></h4>
  <table>
    @for(int row = 0; row < result.rows().size(); row++)
      <tr>
        @for(int column = 0; column < result.rows().get(row).size(); column++)
          !{String value = result.rows().get(row).get(column);}
          <td class="${HtmlPage.differs(result, other, row, column) ? "differs" : "same"}">@if(value == null)<i>NULL</i>@else${Words.visible(Words.cut(value, 200))}@endif</td>
        @endfor
      </tr>
    @endfor
  </table>
  @if(result.mended() != null && !result.mended().isEmpty())
    <p class="note">Before it was mended, ${Words.visible(result.mended())}.</p>
  @endif
</div>
