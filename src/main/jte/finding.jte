@import reprise.report.Words
@import reprise.trial.*
@param Measure.Finding finding
@param String measure = ""
!{Measure.Standing standing = finding.standing();}
<td><b>${Words.change(finding.ratio())}</b> <span>${measure}</span></td>
<td><span>${TrialText.range(finding)}</span></td>
<td class="${standing == Measure.Standing.SLOWER ? "bad" : standing == Measure.Standing.WITHIN ? "good" : "plain"}">${Words.lower(standing)}</td>
