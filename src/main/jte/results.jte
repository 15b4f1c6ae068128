@import reprise.report.*
@param Mismatch mismatch
<pre>${Words.visible(mismatch.statement())}@if(!mismatch.parameters().isEmpty())<span>  with ${HtmlPage.parameters(mismatch.parameters())}</span>@endif</pre>
<div class="results">
  @template.result("expected", mismatch.expected(), mismatch.actual())
  @template.result("actual", mismatch.actual(), mismatch.expected())
</div>
@if(mismatch.expected().equals(mismatch.actual()))
  <p class="note">The difference lies in rows or values that are not shown.</p>
@endif
