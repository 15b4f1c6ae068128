# Journal

Each entry says what the problem was, what was tried, and why one option won. An entry describes the code of its time. [The manual](../docs/README.md) describes today's.

[Design decisions](#design-decisions) come first, and then [bugs](#bugs).

## Design decisions

### Recording on PostgreSQL

- [A gateway that clients cannot tell from PostgreSQL](postgres-proxy.md)
- [What a gateway did to production](postgres-unnoticed.md)
- [What recording costs PostgreSQL's clients](postgres-gateway-speed.md)
- [Recording that production can afford](lean-recording.md)
- [Where recording's cost goes](recording-floor.md)
- [Simple writes go as they are](simple-writes-go-as-they-are.md)
- [No probe begins a pipeline](no-probe-begins-a-pipeline.md)
- [A start and a stop that give way](postgres-giving-way.md)
- [Slowing a start's copy](slowing-the-copy.md)
- [Starting beside long transactions](postgres-long-transactions.md)
- [Copying the base in parallel](postgres-parallel-base.md)
- [Recording row changes](postgres-row-changes.md)
- [Keeping the slot from harming production](postgres-slot-safety.md)
- [Row changes that outlive a gateway](row-changes-outlive-a-gateway.md)
- [Writes that pass no gateway](postgres-bypass.md)
- [Everyday events that cost a whole capture](everyday-events.md)
- [Gateways that join a recording](gateways-join-a-recording.md)
- [Reads in one round trip](reads-in-one-round-trip.md)
- [Clients' logins, and a start beside a migration](logins-and-locks.md)
- [A recording that can be left running](recording-left-running.md)
- [Passive reads](passive-reads.md)
- [Reads on replicas](reads-on-replicas.md)
- [The round trips of a start and a stop](round-trips-of-a-start-and-a-stop.md)

### Ordering on PostgreSQL

- [One order for a PostgreSQL capture](postgres-order.md)
- [What a PostgreSQL statement touches, and what it made up](postgres-objects.md)
- [Analysing statements on a parse tree](postgres-parse-tree.md)
- [Narrower objects on PostgreSQL](postgres-narrow-objects.md)
- [True rows and value objects](true-rows-and-value-objects.md)
- [Putting a write where its snapshot was](where-a-snapshot-was.md)
- [A queue on the critical path](queues-on-the-path.md)
- [Writes that raced, and commits that wait](postgres-races.md)
- [Dating a failure](postgres-failure-times.md)
- [The speed and memory of a PostgreSQL stop](postgres-stop-speed.md)
- [A stop that works by shapes, in a thinner pipeline](stop-by-shapes.md)
- [A stop on 32 cores](stop-on-32-cores.md)
- [A stop keeps its finished order](saved-order.md)
- [The orderer's facts, and the stamper's state](orderer-facts-and-state.md)
- [The stamping thread reads no rows](stamping-without-rows.md)
- [Ordering by segment](ordering-by-segment.md)
- [Narrower than a table](narrower-than-a-table.md)
- [Finding a place beforehand](places-without-tries.md)
- [Checkpoints of the orderer](checkpoints-of-the-orderer.md)

### Captures and recorders

- [What live capture costs](capture-cost.md)
- [One verdict for a capture](capture-verdict.md)
- [Stamping on the store](stamping-on-the-store.md)
- [How scans are ordered](ordering-scans.md)
- [The age of a capture window](window-age.md)
- [The recorders' files](recorder-files.md)
- [When a restarted recorder may be believed](recorder-catch-up.md)
- [Packed captures, and clusters with one side](packed-captures.md)
- [Salvaging a capture](salvage.md)
- [Where a gap begins and ends](bounds-of-a-gap.md)
- [Statements that are too long to read](unread-statements.md)
- [Sealing a recording](sealing.md)
- [Fitting a long capture on a recorder](freeing-raw-streams.md)

### Planning

- [Chunks, seams and tasks](planning-seams.md)
- [Making the planner faster without changing a byte](planning-speed.md)
- [Planning on many machines](planning-across-machines.md)
- [An exact critical path in flat memory](critical-path.md)
- [Redundant edges: the literature, and a third class](redundant-edges.md)
- [Slow reads must not hold up writers](snapshot-nodes.md)
- [Planning by segment, and following a capture](following.md)

### The test database, cuts and slices

- [Restoring whatever was captured](postgres-restore.md)
- [Preparing a PostgreSQL test database](postgres-preparation.md)
- [Replaying without a superuser](postgres-no-superuser.md)
- [What lies around the tables on PostgreSQL](postgres-surroundings.md)
- [A physical clone as the test database](physical-clones.md)
- [The database's state at any position](state-at-any-position.md)
- [The state at a cut](cuts.md)
- [What a slice means](slices.md)
- [Slices on PostgreSQL](postgres-slices.md)
- [One run on many test databases](many-test-databases.md)
- [Resuming at a cut](resuming-at-a-cut.md)
- [Restoring while a capture records](restoring-while-recording.md)
- [Preparing PostgreSQL for a capture that still records](following-on-postgres.md)
- [A PostgreSQL database that goes on to a later slice](going-on-between-slices.md)
- [A slice's work, beside its server](slices-beside-the-server.md)
- [Several servers follow a capture](following-in-slices.md)

### Replay on PostgreSQL

- [Replaying on PostgreSQL twice as fast as pgreplay](postgres-replay-speed.md)
- [The floor of a replay on PostgreSQL](postgres-replay-floor.md)
- [Loops, gateways and hops in a replay on PostgreSQL](test-gateway-loops.md)
- [Cheap steps in the test server](cheap-steps.md)
- [The start of a paced run](start-of-a-paced-run.md)
- [Compiling only code that stays hot](compiling-later.md)
- [What a replayed session sends otherwise than its client did](postgres-alterations.md)
- [Mending column by column](postgres-mending-by-column.md)
- [What handing out production's values can hide](postgres-replaced-values.md)
- [Resuming a PostgreSQL run after a long outage](long-outages.md)
- [PostgreSQL across machines](postgres-across-machines.md)
- [Loading a slice's rows beside its server](loading-beside-the-server.md)
- [Replayed steps that cost far too much](costly-steps.md)
- [What a replayed request costs](cost-of-a-replayed-request.md)
- [A query that runs away](runaway-queries.md)
- [Where lateness comes from](lateness.md)

### Replay on the store

- [The baseline](baseline.md)
- [What limits a replay](replay-speed.md)
- [Where a request waits for its predecessors](where-a-request-waits.md)
- [Replaying beside the sequencer](beside-the-sequencer.md)
- [The gate's loops](gate-loops.md)
- [What a replay costs around the gate](around-the-gate.md)
- [Where a step of the critical path goes](critical-path-steps.md)
- [The real critical path of a replay on the store](store-critical-path.md)
- [The processor time of a replayed statement](engine-speed.md)
- [Whether an idle loop sleeps or polls](waking-the-loop.md)
- [Going wide](going-wide.md)
- [Speed and faults on separate machines](separate-machines.md)
- [Recovering a replay](replay-recovery.md)
- [Losing the sequencer during a replay](replay-failover.md)
- [The store's targets, measured again](store-across-machines.md)

### Verdicts and reports

- [Uncertainty has a time and a place](uncertainty-has-a-place.md)
- [What a doubt may excuse](strict-comparison.md)
- [What a write that was not run may reach](postgres-reach.md)
- [Row order on PostgreSQL, and code that reaches outside](postgres-row-order.md)
- [Errors on some rows only, a result's columns, and old captures that act on the server](postgres-bad-rows.md)
- [The control replay](postgres-control.md)
- [Accepting undecidable statements](accepting-statements.md)
- [First causes](first-causes.md)
- [Comparing two runs](comparing-runs.md)
- [How much slower a lone statement must be](lone-statement.md)
- [Saying why a statement is slower](plans-and-profiles.md)
- [Timing many statements](many-statements.md)
- [Timings that survive the command](saving-timings.md)
- [Headroom](headroom.md)
- [A true limit in the report](a-true-limit.md)
- [A verdict from the written rows](comparing-written-rows.md)
- [Trials](trials.md)
- [The way from the stop to the verdict](checking-overwritten-rows.md)
- [Reach: where a difference counts](reach.md)
- [Leaving a client out](excluding-clients.md)

### The store

- [The store's SQL engine](sql-engine.md)
- [The store's replicated log](store-consensus.md)
- [Bringing a durable commit to its floor](durable-commit.md)
- [Rows, checkpoints and the store's speed](store-rows-and-checkpoints.md)
- [Bounding what the store keeps](store-memory.md)
- [One memory budget, and a replay that waits for it](memory-budget.md)
- [A cache of rows for live clients](gateway-cache.md)
- [Replacing a lost sequencer in half a second](sequencer-failover.md)
- [A voter on a crowded machine](slow-voters.md)
- [Commits of unknown outcome](unknown-commits.md)

### Operations

- [Starting, finding and trusting nodes](node-processes.md)
- [Telling a lost node from a busy one](lost-or-busy.md)
- [Mixed builds](mixed-builds.md)
- [`check` and `roles`](check-and-roles.md)
- [Switches that are off by default](switches.md)
- [Gateways that stay in the path](gateways-in-the-path.md)
- [Purging captures, and hiding values](purging-captures.md)

### Code and measurements

- [A tree that shows the data's way](layout.md)
- [One reader of SET](one-reader-of-set.md)
- [Flags into types](flags-into-types.md)
- [Bounded caches](bounded-caches.md)
- [Figures of earlier designs](earlier-figures.md)
- [Generating the reference workloads](generating-workloads.md)
- [Workloads that look like applications](application-workloads.md)
- [The speed targets on PostgreSQL, and their floors](postgres-targets.md)
- [What safer recording and ordering cost](costs-of-safer-recording.md)
- [What exact rules cost](costs-of-exact-rules.md)
- [What checked reads cost](costs-of-checked-reads.md)
- [What the fixes to poolers and restores cost](costs-of-pooler-and-restore-fixes.md)
- [PostgreSQL figures of earlier builds](earlier-postgres-figures.md)
- [Where the time goes](where-the-time-goes.md)
- [PostgreSQL figures up to 48cd55a3](postgres-figures-up-to-48cd55a3.md)
- [A job's fixed time on 2,000 tables](thousands-of-tables.md)

### Testing

- [Checking the promises from outside](promise-check.md)
- [Sweeps and a first use before a release](release-sweeps.md)
- [Auditing the finished product](audit.md)
- [Checking the promises under faults](fault-tests.md)
- [Faults on real processes](process-faults.md)
- [The simulator](simulator.md)
- [Generating concurrent workloads for PostgreSQL](generated-workloads.md)
- [Multiplying the scripts by modes](multiplied-scripts.md)
- [A search for hidden changes on PostgreSQL](hidden-change-search.md)
- [PostgreSQL's own suites](postgres-suites.md)
- [Real client stacks on PostgreSQL](postgres-real-applications.md)
- [Three questions, from the manual alone](trial-of-the-three-questions.md)
- [Keeping the tests under 15 minutes](test-time.md)
- [Bounding the undecidable requests of each case](bounds-on-undecidables.md)
- [Checks that were changed](changed-checks.md)
- [Tests that had been loosened, and are strict again](loosened-tests-restored.md)
- [The store's tests that had been loosened](store-tests-made-strict.md)
- [Two tests could fail with nothing wrong in the product](tests-that-raced.md)
- [Fixes that wait for a full run](fixes-that-wait-for-a-full-run.md)
- [Four fixes that were tried and undone](fixes-that-were-undone.md)
- [A stopped backend hung a test](bug-stopped-backend-hangs-a-test.md)
- [PostgreSQL 15.20 and `pg_upgrade` 18.6](postgres-15-20-and-pg-upgrade.md)
- [Warm commands for the cases](warm-commands.md)
- [Outside checks of reads in one round trip, and of early restores](outside-checks-of-one-round-trip.md)

## Bugs

### Security

- [The arguments of an `EXECUTE` gave passwords away](bug-execute-gives-passwords-away.md)
- [The upgrade guide demoted the test server's superuser](bug-guide-demotes-the-superuser.md)
- [New and replaced views gave passwords away](bug-new-views-give-passwords-away.md)
- [A replay acted outside its database, or as the test URL's user](bug-replay-leaves-its-database.md)
- [A replay ran on the wrong server](bug-replay-on-the-wrong-server.md)
- [Passwords reached captures, and rows reached build logs](bug-secrets-in-captures-and-outputs.md)
- [A user's code ran with the rights of Reprise's URLs](bug-users-code-runs-as-the-admin.md)
- [`certs` overwrote the authority's key](certs-overwrote-the-authority.md)
- [Code made behind the snapshot ran with the rights of production's URL](code-made-behind-the-snapshot.md)
- [A cut runs a user's code as the superuser](cut-runs-a-users-code-as-the-admin.md)
- [The upgrade guide leaked the test superuser's password](guide-leaks-the-admins-password.md)
- [A constant null let a user's function run as the admin](null-makes-an-argument-constant.md)
- [Passwords reached captures through computed SQL](passwords-in-computed-sql.md)
- [The catalog's passwords reached captures in results](passwords-in-results.md)
- [A replayed session could take the rights of the test URL's user](sessions-log-in-as-themselves.md)
- [A view within CREATE SCHEMA gives passwords away](view-within-a-schema-gives-passwords-away.md)
- [An adopted clone keeps a withdrawn trust](bug-adopted-clone-keeps-a-withdrawn-trust.md)
- [The base kept passwords with symbols, and those beside the code that uses them](bug-base-keeps-more-passwords.md)
- [A session with the test URL's login escaped in three more ways](bug-borrowed-login-escapes.md)
- [The caller of a trusted function was masked](bug-caller-of-a-trusted-function-is-masked.md)
- [SQL that `crosstab` or PL/Perl computed acted on the test server](bug-computed-sql-passes-the-fences.md)
- [`pg_dump` ran a user's code as production's superuser](bug-dump-queries-relations-by-name.md)
- [A dynamic crosstab with a parameter and a constant stopped the run](bug-dynamic-crosstab-with-one-parameter-stops-the-run.md)
- [An index that looks up a constant failed the start](bug-index-that-looks-up-a-constant-fails-the-start.md)
- [The reason for an added lock wait quoted a row](bug-lock-wait-quotes-a-row.md)
- [A capture that was packed without a locale opened with another passphrase](bug-passphrase-without-a-locale.md)
- [Some reads of production were not confined to a lesser user](bug-reads-that-no-owner-confined.md)
- [Plans, monitors and generated commands gave passwords away](bug-results-give-passwords-away.md)
- [Unlogged rows meet their checks](bug-unlogged-rows-meet-their-checks.md)
- [A password that no gateway knew stayed in results](bug-unseen-passwords-stay-in-results.md)
- [Outputs without values showed strings that looked like names](bug-values-pass-for-names.md)
- [A parameter of an indexed function refused the start](bug-word-in-an-indexed-function-refuses-the-start.md)
- [SQL that PL/Tcl computes, or that `xpath_table` joins, reached the test server](bug-computed-sql-in-other-languages.md)
- [A renewal that was cut off left a key beside another's certificate](bug-renewal-splits-a-pair.md)
- [A capture of an earlier release trusted PL/Tcl by itself](bug-earlier-captures-trusted-languages.md)
- [An indexed function that reads a table and calls into an open schema fails the start (open)](bug-indexed-function-calls-into-an-open-schema.md)
- [A URL that may only read gave a user's code the closed catalogs](bug-reader-gave-the-closed-catalogs-away.md)
- [A session that cannot log in as its own user has the test URL's login (open)](bug-session-without-a-login-has-the-urls.md)
- [A build's gates printed values, and a page ignored the threshold](gates-printed-values.md)
- [Copies of production stayed on test servers](copies-that-stayed.md)

### Production's clients on PostgreSQL

- [A jump of the clock failed a login](clock-jump-fails-a-login.md)
- [A departed tap's Sync dropped a portal](departed-tap-drops-a-portal.md)
- [A call that committed and then failed ran without end](failed-call-runs-without-end.md)
- [The gateway's Sync dropped the portal of a statement from PREPARE](own-sync-drops-a-prepared-portal.md)
- [Reprise's settings stayed on a pooler's connections](pooler-behind-reprise.md)
- [One client's statement could stop a gateway](postgres-large-statements.md)
- [Probes that changed what a client got](postgres-probes-harm.md)
- [Simple queries that did not run as sent](postgres-split-queries.md)
- [A Bind that is not executed, and passwords in prepared statements](postgres-unused-binds.md)
- [The server compiled a probe for each insert](probe-is-compiled-for-each-insert.md)
- [A query committed its client's open pipeline](query-behind-an-execute.md)
- [A query behind probes was confirmed and not committed](query-behind-probes.md)
- [A rerun committed a write that was still unanswered](rerun-ahead-of-replies.md)
- [A probe kept its lock on a catalog](rule-check-locks-the-catalog.md)
- [A rule that was made past the gateways returned no rows](rule-made-past-the-gateways.md)
- [SET TRANSACTION lost its warning behind a Bind](set-transaction-behind-a-bind.md)
- [SHOW could succeed with no row](show-loses-its-row.md)
- [A paused gateway delayed production's shutdown](slot-delays-a-shutdown.md)
- [A slow log held up a gateway's clients](slow-log-held-clients.md)
- [A start's dump closed a deadlock between two clients](start-closes-a-deadlock.md)
- [Two narrower deadlocks beside a start](start-deadlocks-a-third-client.md)
- [A gateway's timeout hit statements that were in time](timeouts-of-the-gateways-own.md)
- [VACUUM failed behind a Bind and an empty statement](vacuum-behind-an-empty-statement.md)
- [A committed query was reported as canceled](bug-committed-query-is-reported-as-canceled.md)
- [A procedure in C could not commit](bug-compiled-procedure-cannot-commit.md)
- [A dead server looked ready](bug-dead-server-looks-ready.md)
- [A probe that a client had deallocated failed its next statement](bug-deallocated-probe-fails-a-statement.md)
- [A deferred audit trigger stored the gateway's COMMIT](bug-deferred-audit-stores-commit.md)
- [A deferred audit's default stored `COMMIT`](bug-deferred-audits-default.md)
- [A failed insert kept a pooler's connection](bug-failed-insert-pins-a-poolers-connection.md)
- [After a failover by name, clients reached the old server](bug-failover-by-name-keeps-the-old-server.md)
- [A killed client's work was committed](bug-killed-clients-work-is-committed.md)
- [A write behind a pooler lost a rule's rows](bug-pooled-write-loses-a-rules-rows.md)
- [Prepared statements stalled clients at a start](bug-prepared-statements-stall-the-start.md)
- [A probe's currval failed a client's write](bug-probe-asks-an-undefined-currval.md)
- [A probe showed a suspended portal's write to the next statement](bug-probe-shows-a-suspended-write.md)
- [A read ran a new function twice](bug-read-runs-a-function-twice.md)
- [Savepoints spilled past the slot's limit](bug-savepoints-spill-past-the-slots-limit.md)
- [The slot hung a smart shutdown](bug-slot-hangs-a-smart-shutdown.md)
- [The slot outlasted absent recorders](bug-slot-outlasts-absent-recorders.md)
- [A split query changed its pooler's connection](bug-split-query-changes-a-poolers-connection.md)
- [A start ended sessions that had sent a long PREPARE script](bug-start-ends-sessions-with-a-long-prepare.md)
- [Drivers' statement caches killed a gateway](bug-statement-caches-kill-the-gateway.md)
- [Each insert was probed for all tenants' sequences](bug-tenants-slow-every-insert.md)
- [Large uploads killed a gateway](bug-uploads-kill-the-gateway.md)
- [A deferred audit trigger made a gap, or a new one stored `COMMIT`](bug-deferred-audit-is-a-gap.md)
- [Many large errors killed a gateway](bug-large-errors-kill-the-gateway.md)
- [Many slow readers killed a gateway](bug-many-slow-readers-kill-the-gateway.md)
- [Uploads in open transactions killed a recording gateway](bug-open-uploads-kill-the-gateway.md)
- [Many `COPY`s at once killed a recording gateway](bug-parallel-copies-kill-the-gateway.md)
- [Probes behind a row limit still changed what a client saw](bug-probes-behind-a-suspended-write.md)
- [A bypassing session's deferred audit stored `COMMIT` for a whole capture](bug-deferred-audit-made-past-the-gateways.md)
- [A gateway served with a key that did not fit its certificate](bug-gateway-serves-with-a-key-that-does-not-fit.md)
- [Pgpool-II hung recorded sessions](bug-pgpool-hangs-a-client.md)
- [A pooler's spelling of an encoding failed a valid query](bug-pooler-echoes-an-encodings-spelling.md)
- [A pooler's second name in statement mode lost its clients](bug-poolers-alias-in-statement-mode.md)
- [A rule that was made amid a pooled query lost its rows](bug-rule-made-amid-a-pooled-query.md)
- [Reprise's settings stayed on a pooler's connections](bug-settings-stay-on-a-poolers-connection.md)
- [A start filled a pooler's pool](bug-start-fills-a-poolers-pool.md)
- [Harms and refusals that stay](harms-that-stay.md)
- [The slot's reader confirmed a commit that no standby had](reader-confirmed-a-commit.md)
- [A withheld probe followed the client's Sync](bug-probe-behind-a-sync.md)

### Lost or failed captures

- [An ANALYZE covered for a direct write to an unlogged table](analyze-covered-a-write.md)
- [A capture took its base from another server](base-from-another-server.md)
- [Changes on production that a capture missed](changes-that-the-log-does-not-show.md)
- [Row changes lacked a commit that waited for a standby](commit-before-the-slots-stream.md)
- [An earlier release's recorder folder deletes a restored capture](earlier-releases-disk-deletes-a-restored-capture.md)
- [A store's window ended later than its recording](end-of-a-stores-window.md)
- [Extensions that blocked a capture](everyday-extensions.md)
- [An `EXECUTE` of a prepared sum made `capture stop` fail](executed-sum-failed-the-stop.md)
- [A procedure committed and then failed, with no gap](failed-call-that-committed.md)
- [A failed pause made long transactions unrecorded](failed-pause-loses-long-transactions.md)
- [A health check made a gap](health-check-makes-a-gap.md)
- [A partition hid a write past the gateways](hole-in-the-trail.md)
- [An index on a function of `coalesce(column, …)` refused a start](index-on-a-coalesce.md)
- [Gateways that a capture did not account for](lives-of-gateways.md)
- [A silently lost connection hung a start or a stop](lost-link-hangs-a-start.md)
- [A moved recorder that started first halted](moved-recorder-halted.md)
- [Stops and aborts that race](racing-stops-and-aborts.md)
- [A start or a stop failed if the server broke a deadlock first](read-is-a-deadlocks-victim.md)
- [A gateway's restored folder trimmed a capture](restored-gateway-trims-a-capture.md)
- [A restored store reopens the window of a stopped capture](restored-store-records-a-stopped-capture.md)
- [Reusing a name hid a recording](reused-name-hides-a-recording.md)
- [A rolled-back gateway forgot that it had served](rolled-back-gateway.md)
- [A slow gateway failed `capture start`](slow-gateway-fails-a-start.md)
- [SQL on a replication connection](sql-on-a-replication-connection.md)
- [Statistics whose function calls a bare name stopped every capture](statistics-call-a-bare-name.md)
- [`capture stop` on PostgreSQL would not have reached 180 million requests](stop-did-not-scale.md)
- [`capture verify` skipped row changes from a replay](verify-skips-replayed-row-changes.md)
- [A store's window outlived its recorders](window-outlived-its-recorders.md)
- [A gateway with an empty folder served without leaving word](wiped-gateway-was-missed.md)
- [An accented password failed a start from cron](bug-accented-password-fails-a-start-from-cron.md)
- [A procedure's commits went unnoticed](bug-commit-in-a-procedure-goes-unnoticed.md)
- [An update of a portal's row made no gap](bug-current-of-a-portal-makes-no-gap.md)
- [A client's first large object failed the stop](bug-first-large-object-fails-the-stop.md)
- [Full recorders hung a stop](bug-full-recorders-hang-a-stop.md)
- [An idle session failed the start](bug-idle-session-fails-the-start.md)
- [A pooler's second name for the database went unrecorded](bug-poolers-alias-goes-unrecorded.md)
- [A rolled-back gateway that stayed away left no gap](bug-rolled-back-gateway-stays-away.md)
- [A salvage ran through a crash](bug-salvage-spans-a-crash.md)
- [A salvage took generated values from after its end](bug-salvage-takes-later-values.md)
- [A switchover left a capture unstoppable](bug-switchover-leaves-a-capture-unstoppable.md)
- [Phases on two gateways were not paired](bug-two-phases-are-not-paired.md)
- [A committing call left nothing to salvage](bug-committing-call-leaves-nothing-to-salvage.md)
- [A killed gateway's gap began too late](bug-kill-after-a-clock-jump.md)
- [A pooler moved a session to production unrecorded](bug-poolers-repointed-name.md)
- [A rolled-back gateway that reached no node left no gap](bug-rolled-back-gateway-reaches-no-node.md)
- [A salvage kept a `COPY` whose data was never stored](bug-salvage-keeps-a-copy-without-its-data.md)
- [A salvage mended a write to nothing](bug-salvage-mends-a-commit-without-rows.md)
- [A salvage ran through the first of two crashes](bug-salvage-spans-the-first-of-two-crashes.md)
- [A short partition failed `capture stop`](bug-short-partition-fails-a-stop.md)
- [The stop's JSON did not tell of lost row changes](bug-stop-hides-lost-row-changes.md)
- [A salvage on the store trusted the clock](bug-store-salvage-kept-torn-transactions.md)
- [A transaction that was prepared at the start made a gap](bug-transaction-prepared-at-the-start.md)
- [A Close message for a cursor from `DECLARE` went unrecorded](bug-close-message-goes-unrecorded.md)
- [A gateway that was started after the window made a gap](bug-gateway-restarted-after-the-window.md)
- [A gateway with an older URL served unrecorded](bug-gateway-with-an-older-url.md)
- [An implicit cast to text failed every start](bug-implicit-casts-to-text.md)
- [A pooler's reload just behind an answer lost reads](bug-name-is-repointed-behind-an-answer.md)
- [No capture could start on PostgreSQL 13](bug-postgresql-13-cannot-be-captured.md)
- [A salvage ran through a crash whose WAL had been recycled](bug-salvage-spans-a-crash-that-no-wal-shows.md)
- [`--trust owners` hid a bypassing write](bug-trusted-owners-hide-a-bypassing-write.md)
- [Two gateways' sessions were merged in a complete capture](bug-two-gateways-share-a-seat.md)
- [A write to a table that the catalog lacks hung every stop](bug-write-to-an-unlisted-table-hung-the-stop.md)
- [A view that compares rows with an extension's operator refuses the start](bug-dump-of-a-mixed-row-comparison.md)
- [A pack was lost with the power](bug-packed-file-is-lost-with-the-power.md)
- [Behind a pooler, a start failed on a database in LATIN1](bug-pooler-fails-a-start-on-latin1.md)
- [A restart after a killed stop lost the row changes](bug-restart-after-a-killed-stop.md)
- [A salvage with row changes loses the last moments before a failover](bug-salvage-ends-at-a-failover.md)
- [A salvage ran through a crash behind a pooler](bug-salvage-spans-a-crash-behind-a-pooler.md)
- [Sessions shared a pooler's server process unnoticed](bug-shared-process-goes-unnoticed.md)
- [A gateway took one statement's name for another's](bug-statement-names-are-confused.md)

### Cuts and slices

- [A virtual column looked like a wrong value](bug-virtual-column-in-row-changes.md)
- [A cut needs rights that the owner lacks](cut-needs-rights-that-the-owner-lacks.md)
- [A cut repeated a SET under other settings](cut-repeated-a-set-under-other-settings.md)
- [A cut repeats an old SET without its own settings](cut-repeats-an-old-set-alone.md)
- [A stretch that compared nothing was consistent](empty-stretch-was-consistent.md)
- [A first replay of a stretch planned twice](first-stretch-planned-twice.md)
- [A table with forced row security and a check cannot be cut](forced-row-security-cannot-be-cut.md)
- [An identity under REPLICA IDENTITY FULL cannot be cut](full-identity-table-cannot-be-cut.md)
- [A published table with no key cannot be cut](published-log-cannot-be-cut.md)
- [A test server is lost while it finds the cuts](server-lost-while-it-finds-the-cuts.md)
- [Settings that a slice set otherwise](settings-that-a-slice-set-otherwise.md)
- [A slice forgot a statement that was prepared and not run](slice-forgot-an-unrun-statement.md)
- [A slice loses an upsert's lock](slice-loses-an-upserts-lock.md)
- [A slice took a role as the wrong user](slice-takes-a-role-as-the-wrong-user.md)
- [`--slices` blamed a `wal_level` that was right](slices-blamed-a-right-wal-level.md)
- [`--slices` blamed `wal_level` after a lost slot](slices-blamed-the-wal-level.md)
- [A stretch from a write past the gateways began at the first such write](stretch-starts-at-the-first-direct-write.md)
- [What a cut left behind](what-a-cut-left-behind.md)
- [A cut inside a pin](cut-inside-a-pin.md)
- [A waiter came before the job that it waited for](waiter-came-before-a-direct-job.md)
- [A cut lost a prepared transaction's `SET`](bug-cut-loses-a-prepared-set.md)
- [A cut lost temporary objects](bug-cut-lost-temporary-objects.md)
- [A call of lastval let a cut split another session](bug-empty-pin-erased-others.md)
- [A sliced verdict dropped later slices' notes](bug-later-slices-notes.md)
- [A regression hung a sliced run](bug-proof-hung-a-sliced-run.md)
- [A resumed stretch ended before it had repeated its writes](bug-resumed-stretch-ended-early.md)
- [Slow executions were counted twice](bug-slow-executions-counted-twice.md)
- [A waking command applies a cut twice](bug-waking-command-applies-a-cut-twice.md)
- [A wrong cut on a clone is a regression](bug-wrong-cut-on-a-clone-is-a-regression.md)
- [A cut forgot a loaded library](bug-cut-forgets-a-loaded-library.md)
- [A cut prepared statements anew in another schema](bug-cut-renewed-prepared-statements.md)
- [A cut repeated a text search configuration without its path](bug-cut-repeats-an-old-set-before-a-computed-value.md)
- [Resuming an earlier release's run failed obscurely](bug-last-releases-run-cannot-be-resumed.md)
- [A loss forgot a prepared statement that failed](bug-loss-forgot-an-unrun-statement.md)
- [A lost gateway's sessions used up the test server's connections](bug-lost-gateways-sessions-stayed.md)
- [Lost packets counted as a slow statement](bug-partition-was-a-slow-statement.md)
- [A resumed run forgot `--trust`](bug-resume-forgot-trust.md)
- [A sliced run forgot a crash of the test server](bug-slice-forgot-a-crash.md)
- [A sliced run was resumed on another server](bug-sliced-resume-on-another-server.md)
- [A stretch hid a migration's wrong rows](bug-stretch-hides-a-migrations-wrong-rows.md)
- [Behind a cut, a view found an extension's setting undefined](bug-cut-forgets-a-library-that-a-view-reads.md)
- [A resumed run left some of a lost attempt's rows uncompared](bug-lost-rows-were-not-compared.md)
- [A client's asynchronous commits spoilt a resumed run](bug-clients-async-commits-spoil-a-resumed-run.md)
- [A cut forgot an uncommon extension's library](bug-cut-forgets-an-uncommon-library.md)
- [An upgrade gives information_schema's types other OIDs](upgrade-renumbers-types.md)

### Hidden regressions

- [Mismatches of work that was given up](abandoned-findings.md)
- [A failure on a bad row overruled the whole run](bad-row-overruled-the-run.md)
- [A user whom the test server confines to other addresses was `consistent`](bug-address-in-pg-hba.md)
- [A cache that hid the shards' faults](cache-hides-faults.md)
- [Changes that hid behind a shared name, or behind what a capture lacks](changes-hidden-by-names-and-omissions.md)
- [Switched-off foreign keys and a changed built-in search were no change](changes-that-definitions-lacked.md)
- [Hidden changes that the manual admitted](changes-that-the-manual-admitted.md)
- [Changes that a replay could see, and called consistent](changes-that-were-seen-and-passed.md)
- [A wrong column past 2 KiB was excused](columns-past-the-sample.md)
- [Comments on each request hid a slowdown](comments-hid-a-slowdown.md)
- [The final state was judged from remembered digests](digests-of-remembered-rows.md)
- [A doubt hid a lost notice](doubt-hid-a-lost-notice.md)
- [A doubt in a view covered the whole result](doubts-that-covered-a-whole-result.md)
- [A changed setting made a login trigger refuse a user unseen](login-trigger-met-a-changed-setting.md)
- [Naming a FETCH by its query](naming-a-fetch.md)
- [A sequence's narrowed range was no change](narrowed-sequence-was-consistent.md)
- [One lost race excused every other](one-lost-race-excused-all.md)
- [Rounding excused a sum that was a hundred times too high](rounding-excused-any-sum.md)
- [A statement that was prepared before the capture was not checked](statements-prepared-before-the-start.md)
- [An accepted statement hid a cast that fails on a new version](bug-accepted-cast-fails-on-an-upgrade.md)
- [An accepted statement passed though a change reached it](bug-accepted-statement-hides-a-change.md)
- [Adopt skips the start of a capture](bug-adopt-skips-the-start-of-a-capture.md)
- [A workload that crashed the test server was consistent](bug-crashing-server-was-consistent.md)
- [Changed code made another table, and the run was `consistent`](bug-definitions-that-code-makes.md)
- [A later draw hid a changed `setval`](bug-draw-hides-a-setval.md)
- [A clone's last rows miss a passing change](bug-last-rows-miss-a-passing-change.md)
- [A loss forgot what only its database showed](bug-loss-forgot-findings.md)
- [A lost connection hid a wrong row](bug-loss-hid-a-wrong-row.md)
- [A loss miscounted notifications](bug-loss-miscounted-notifications.md)
- [Foreign keys that differ only by a number were alike](bug-numbered-foreign-keys.md)
- [A plain replay passes over a change](bug-plain-replay-passes-over-a-change.md)
- [A refreshed view counted as stale, and was not compared](bug-refreshed-view-counts-as-stale.md)
- [A resumed run mixed two servers](bug-resumed-run-mixed-two-servers.md)
- [A custom setting in the server's configuration counted as no change](bug-servers-own-setting.md)
- [New ties in a view's computed column excused another order](bug-sort-key-of-a-view.md)
- [The test server computes the expected generated values](bug-test-server-computes-expected-values.md)
- [An upgrade was `consistent` where production's values had replaced the test server's](bug-upgrade-hidden-by-productions-values.md)
- [A check of `xmin` hid a changed policy](bug-xmin-check-hides-a-policy.md)
- [An accepted read hid an upgrade, or an extension's setting](bug-accepted-read-hid-a-servers-change.md)
- [An accepted read hid a change of types or roles](bug-accepted-read-hid-types-and-roles.md)
- [A change to an adopted clone went unnoticed after `pg_upgrade`](bug-adopted-clone-changed-after-an-upgrade.md)
- [A driver's query was accepted though it failed](bug-drivers-failing-query-was-accepted.md)
- [The loss of a minor notice was `consistent`](bug-lost-minor-notice.md)
- [A minor version counted as no change](bug-minor-version-was-no-change.md)
- [Statements of idle and unfinished sessions were never checked](bug-unrun-statement-of-a-session-that-stalls.md)
- [Accepted dynamic SQL hid an upgrade](bug-accepted-dynamic-sql-hid-an-upgrade.md)
- [The replay's cache hid a shard's one wrong row](bug-cache-hides-one-wrong-read.md)
- [A definition that a new version made otherwise was never compared](bug-definition-made-otherwise.md)
- [A plain replay passed over an edited text search mapping](bug-plain-replay-passes-over-a-search-mapping.md)
- [A role that a user gained before the restore was no change](bug-role-gained-before-the-restore.md)
- [A setting that was changed and changed back during a run went unnoticed](bug-setting-changed-back-during-a-run.md)
- [An uncommon extension's setting was no change](bug-uncommon-extensions-setting.md)
- [`compare` takes noise for a change, and a change for noise](bug-compare-and-noise.md)
- [A new version's definition could differ in its name, rights, identities or built-ins](bug-definition-differs-in-detail.md)
- [An open session pinned a database's or a role's default](bug-open-session-pins-a-respelt-default.md)
- [A refused try let a plain replay skip the change](bug-refused-try-lets-a-replay-skip-the-change.md)
- [A session's record pinned its server's defaults](bug-sessions-pin-the-servers-defaults.md)
- [The statements of an idle session with temporary tables were never checked](bug-unrun-statement-beside-a-temporary-table.md)
- [A function's reversed rows were `consistent`](bug-function-reverses-one-rows-list.md)

### The store

- [A cursor on the store saw later writes](cursor-saw-later-writes.md)
- [A cursor swallowed an error, and its transaction's write was lost](cursor-swallowed-an-error.md)
- [A disk from before a fresh start or a restore](disks-of-another-history.md)
- [A client that read its results in turn hung a gateway's large reads](fan-out-hung-a-gateway.md)
- [The two good voters stopped for the odd one](good-voters-stop-for-an-odd-one.md)
- [Interrupted checkpoints filled the voters' disks](interrupted-checkpoints.md)
- [Commits under the limit killed a well-filled store](large-commits-killed-a-full-store.md)
- [Large commits arrived together as a checkpoint ended](large-commits-met-after-a-checkpoint.md)
- [Large results, long statements and idle transactions filled a heap](large-lists-and-statements.md)
- [A gateway counted large rows too much, and too little](large-rows-were-miscounted.md)
- [A lease that outlived a sleeping machine](lease-and-sleep.md)
- [Narrow rows, or a capture without sizes, ended a replay](narrow-rows-ended-a-replay.md)
- [An upgraded store crashed on its log](old-loads-keep-their-meaning.md)
- [One large commit killed the store's nodes](one-commit-killed-the-store.md)
- [A replay on the store overflowed what production had served](replay-ran-past-its-memory.md)
- [Sessions within their limits ran a store's gateway out of heap](sessions-filled-a-gateway.md)
- [Small reads and prepares still got 53200](small-reads-and-prepares-got-53200.md)
- [Small transactions got 53200](small-transactions-got-53200.md)
- [A read after a prepare missed a confirmed commit](stale-read-after-prepare.md)
- [A starting shard looks ahead](start-looks-ahead.md)
- [Listed SQL that the store answered otherwise than PostgreSQL](store-answers-unlike-postgresql.md)
- [Store nodes that kept what was dead](store-keeps-what-is-dead.md)
- [A burst of writes inside one block ended a replay](stretches-were-as-coarse-as-blocks.md)
- [Two disks that go wrong](two-bad-disks.md)
- [Unread rows of `RETURNING` filled a gateway](unread-returning-filled-a-gateway.md)
- [Statements of under 64 KiB filled a gateway](waiting-statements-filled-a-gateway.md)
- [One bulk insert made a gap](bug-bulk-insert-makes-a-gap.md)
- [Open portals filled a store's gateway](bug-portals-fill-a-store-gateway.md)
- [Requests went to an aborted capture](bug-requests-go-to-an-aborted-capture.md)
- [No node took a long restore of the store over](bug-long-restore-is-not-taken-over.md)
- [A long transaction's last read lost its snapshot in a replay](bug-long-transaction-on-a-small-test-store.md)
- [The store kept a counter for each sequence that was gone](bug-restarted-sequences-leak.md)
- [A restore differed from production, and nothing looked](bug-restore-differs-unnoticed.md)
- [Every replay was refused just after its own restore](bug-restored-rows-refuse-every-replay.md)
- [A store node that woke from a pause spoilt a restore](bug-waking-store-node-spoils-a-restore.md)
- [A sequencer whose disk hung stopped all commits](bug-hung-disk-stops-the-store.md)
- [Old versions took up to twice their share of the heap](bug-old-versions-outgrow-their-share.md)
- [An insert overwrote its transaction's earlier row](bug-remade-table-reuses-row-ids.md)
- [A restored store was recorded into a stopped capture](bug-restored-store-goes-on-recording.md)

### Commands, nodes and runs

- [The release archive lacked the changelog](archive-lacked-the-changelog.md)
- [Nodes that disagree on who the nodes are](callers-name-their-callee.md)
- [`cancel` denied a replay that still planned or restored](cancel-denies-a-replay-that-prepares.md)
- [The control erased a run's timings](control-erased-timings.md)
- [A denied statement did not say who was denied](denials-name-the-user.md)
- [`down` took silence for proof](down-and-silent-nodes.md)
- [`down` refused idle nodes of the first releases](down-on-the-first-releases.md)
- [A plan of an earlier release could not be built again](earlier-plan-could-not-be-repaired.md)
- [Folders that move, and files that vanish](folders-and-files-that-vanish.md)
- [The upgrade guide copied defaults and passwords wrongly](guide-copied-roles-wrongly.md)
- [The launcher ran the last release's classes, and passed on Java's exit code](launcher-ran-old-classes.md)
- [A plan could mix two layouts](plan-mixed-two-layouts.md)
- [A refusal did not say how to end the run](refusal-does-not-say-how-to-end-a-run.md)
- [A refused `down` drained a gateway](refused-down-drained-a-gateway.md)
- [A refused login did not say who refused it](refused-login-names-no-server.md)
- [Repairs of one plan deleted each other](repairs-deleted-each-other.md)
- [Each slice built a lost plan again](slices-each-repaired-the-plan.md)
- [The same `up` again was refused during a replay](repeated-up-is-refused.md)
- [A report left out a cause, or changed the current plan](reports-that-misled.md)
- [A replay was unguarded until its first attempt](reservations.md)
- [A resume erases the verdict of a run that ended early](resume-erases-a-verdict.md)
- [A resume on a restored test store gives false regressions](resume-on-a-restored-test-store.md)
- [Root's files stopped a service user's nodes](root-in-a-users-cluster.md)
- [A slow test gateway hid a replay from `cancel`](slow-gateway-hides-a-replay.md)
- [`status` called every node unresponsive](status-blamed-every-node.md)
- [What `status` said of a recording on PostgreSQL](status-of-a-recording.md)
- [Two ways in which `up` misled](up-and-a-store-that-refuses.md)
- [A waking replay runs writes twice](waking-replay-runs-writes-twice.md)
- [A restore that woke left no test database](waking-restore-replaced-a-newer-one.md)
- [A run that woke took the test database back](waking-run-took-the-test-database-back.md)
- [Adopt alters a server that is in use](bug-adopt-alters-a-server-in-use.md)
- [Adopt applies commits twice](bug-adopt-applies-commits-twice.md)
- [Adopt fails behind a prepared transaction](bug-adopt-fails-behind-a-prepared-transaction.md)
- [Adopt holds its own changes against a clone](bug-adopt-holds-its-own-changes-against-a-clone.md)
- [Batch commits stalled a plan](bug-batch-commits-stall-a-plan.md)
- [A clone of a cold snapshot is refused](bug-clone-of-a-cold-snapshot-is-refused.md)
- [A clone's schema is compared in part](bug-clones-schema-is-compared-in-part.md)
- [`report.json` held raw control characters](bug-controls-in-report-json.md)
- [An earlier run writes to an unguarded table](bug-earlier-run-writes-to-an-unguarded-table.md)
- [A fault in adopt outlasts it](bug-fault-in-adopt-outlasts-it.md)
- [`compare` showed a generic plan without its partitions](bug-generic-plan-lacks-partitions.md)
- [A lost test machine hung a replay](bug-lost-test-machine-hung-a-replay.md)
- [An outage at a user's first login ended a replay](bug-outage-at-a-first-login.md)
- [A refusal names a time that no server takes](bug-refusal-names-a-time-that-no-server-takes.md)
- [A renamed template is dropped](bug-renamed-template-is-dropped.md)
- [`report --accept` exited 0 on regressions](bug-report-accept-exit-code.md)
- [`headroom` kept an impossible pace](bug-short-headroom-trial.md)
- [An upgraded clone quotes other names](bug-upgraded-clone-quotes-other-names.md)
- [`XMLSERIALIZE` refused an upgraded clone](bug-xmlserialize-refuses-a-clone.md)
- [A crash after a run's end undid its verdict](bug-crash-beside-a-control-undoes-a-verdict.md)
- [A damaged plan description blocked a capture's planning](bug-damaged-plan-description-blocks-planning.md)
- [A damaged checkpoint that was never confirmed ended a run](bug-damaged-unconfirmed-checkpoint-ends-a-run.md)
- [A template kept a passing failure](bug-template-keeps-a-passing-failure.md)
- [A word in a column's name ended a run](bug-word-in-a-columns-name-ends-a-run.md)
- [`cancel` could not end a replay that planned or restored](bug-cancel-misses-a-replay-that-prepares.md)
- [A case's clean-up killed another test's process](bug-clean-up-kills-another-test.md)
- [One old `PREPARE` ended every replay](bug-earlier-prepare-ends-every-replay.md)
- [A recorder with a full disk called itself current](bug-full-recorder-calls-itself-current.md)
- [An invalid unique index refused an upgraded clone](bug-invalid-index-spoils-an-upgraded-clone.md)
- [A few large pages filled a small agent's heap](bug-large-first-pages-fill-an-agent.md)
- [A login trigger that writes makes adopt refuse every clone](bug-login-audit-refuses-a-clone.md)
- [A restore crashed the test server on a generated column with no stored values](bug-restore-crashes-on-a-missing-generated-value.md)
- [`status` called a busy node on another machine unresponsive](bug-status-blames-a-busy-node-elsewhere.md)
- [A repeated stop failed with "other bytes"](bug-stop-that-another-build-began.md)
- [Stored code on an identity's sequence ended a replay](bug-stored-code-holds-an-identitys-sequence.md)
- [`up` exited 0 beside a node that kept dying](bug-up-succeeds-beside-a-dead-node.md)
- [`check` advised a step that kept the old password](bug-check-advises-a-step-that-keeps-the-old-password.md)
- [`check` missed that a pooler passes no row changes](bug-check-misses-that-a-pooler-passes-no-row-changes.md)
- [A waking test gateway opened a session of an earlier run](bug-earlier-run-opens-a-session.md)
- [A server that stood still held a replay for good](bug-frozen-server-holds-a-restore.md)
- [A full disk on production was not named](bug-full-production-disk-is-not-named.md)
- [A restore ran one program for each change of search path](bug-one-restore-for-each-search-path.md)
- [A resumed run did not say that its gateway was lost](bug-slow-gateway-hides-its-loss.md)

### False regressions and needless doubts

- [An applied update locks its row's key](applied-update-locks-its-key.md)
- [An applied update loses its key lock](applied-update-loses-its-key-lock.md)
- [Searches through approximate indexes](approximate-indexes.md)
- [Production's database name in a bound value was a regression](bound-name-of-the-database.md)
- [A value from before a sequence's restart proved a false run of draws](bounds-from-before-a-restart.md)
- [Someone else's `REVOKE` looked like a regression](bug-foreign-revoke.md)
- [A caught deadlock ends a replay](caught-deadlock-ends-a-replay.md)
- [A caught serialization failure is a regression](caught-serialization-failure.md)
- [Mending compared columns that chance had reached](chance-that-mending-lost-track-of.md)
- [A column named `execute` broke a routine in the replay](column-named-execute.md)
- [A commit that a held cursor failed](commit-that-a-held-cursor-failed.md)
- [Time words that no statement shows](computed-time-words.md)
- [A COPY that asked for defaults got other values](copy-asks-for-defaults.md)
- [The header of a COPY counted as an inserted row](copy-header-counted-as-a-row.md)
- [A COPY's rows are not logged in the order of their values](copy-into-partitions.md)
- [Cursors from before the start](cursors-from-before-the-start.md)
- [Cursors' names past a result's sample were compared as they were](cursor-name-past-the-sample.md)
- [Data in dynamic SQL was taken for a command on the server](data-in-dynamic-sql-ended-a-run.md)
- [Defaults of custom settings in pooled sessions](defaults-of-custom-settings.md)
- [A lock past the gateways that failed a key check is lost](direct-locker-fails-a-key-check.md)
- [A `setval` past the gateways proved a false run of draws](direct-setval-proves-a-false-run.md)
- [A count over a doubled key was never settled](doubled-key-in-a-plain-total.md)
- [Drawn values went to other rows](draws-that-went-to-other-rows.md)
- [Dynamic SQL took a column's collation into a fence](dynamic-sql-with-a-collation.md)
- [An error's context quoted a replay's stand-ins](error-contexts-quoted-stand-ins.md)
- [An excused error failed its block](excused-error-failed-its-block.md)
- [A failed fetch loses its cursor](failed-fetch-loses-its-cursor.md)
- [A statement that failed met a lost session's advisory lock](failed-waiter-met-a-lost-lock.md)
- [A failure met the lock of its own waiter](waiter-behind-a-failing-waiter.md)
- [A key check shared a row with FOR UPDATE](key-check-shares-a-locked-row.md)
- [A lock beside a take had no edge to it](lock-beside-a-take.md)
- [A fault of the test server was called a regression](faults-of-the-test-server.md)
- [A FETCH without a count was no limit](fetch-without-a-count.md)
- [An insert whose client read one row lost the other rows' keys](first-row-of-an-insert-loses-keys.md)
- [A replayed transaction's first write never waited](first-write-never-waited.md)
- [Someone else's schema change during a run was called a regression](foreign-schema-changes.md)
- [An index that is older than its function](index-older-than-its-function.md)
- [A caught lock timeout that code had set](lock-timeouts-that-code-sets.md)
- [A locking cursor fetched ahead of another session's update](locking-cursor-fetches-too-early.md)
- [Names of unnamed cursors](names-of-unnamed-cursors.md)
- [Results that depend on objects' IDs](object-ids-in-results.md)
- [`pg_upgrade` looked like a change to logins](pg-upgrade-looked-like-new-logins.md)
- [pg_upgrade counted as a change to every table](pg-upgrade-prints-otherwise.md)
- [A replay needed set_config, which production had revoked](plain-user-without-set-config.md)
- [A pooled session lost settings from before the capture](pooled-sessions-lost-settings.md)
- [A statement that was prepared before its column was widened](prepared-before-a-column-is-widened.md)
- [A reset to a default that the capture lacks](reset-to-an-unknown-default.md)
- [A default that was returned in binary was handed out as hex](returned-default-in-binary.md)
- [A returned default was handed out in its client's encoding and style](returned-default-in-the-clients-style.md)
- [A returned default is not exact](returned-default-is-not-exact.md)
- [Returned text that is not exact](returned-text-that-is-not-exact.md)
- [A missing role that clients only took](role-that-is-only-taken.md)
- [The total of a `ROLLUP` on a key was taken for one row](rollup-of-a-key-had-one-row.md)
- [A row that the server computed twice](row-computed-twice.md)
- [A table dropped in the test store while a replay planned was a regression](schema-change-while-planning.md)
- [A sequence got a cache during a capture](sequence-that-changes-its-steps.md)
- [The order passed a lost session's waiter](session-end-is-heard-very-late.md)
- [Sessions that were lost, interrupted or cut off](sessions-that-end-unheard.md)
- [A routine's SET clauses](set-clauses-of-routines.md)
- [A set_config leaves a default in doubt](set-config-leaves-a-default-in-doubt.md)
- [A lone client skipped the locks of an unrecorded transaction](skipped-locks-of-unrecorded-transactions.md)
- [A slow read was replayed too late for its snapshot](slow-read-was-placed-at-its-end.md)
- [Sorts, groups and names that hid chance](sorts-and-names-that-hid-chance.md)
- [A spare sequence value changed how an insert failed](spare-values-fail-otherwise.md)
- [A statement that was prepared under `SET LOCAL ROLE` made every upgrade inconclusive](statement-prepared-under-a-role.md)
- [A stored `now` that a query casts to a time](stored-time-words.md)
- [A time that was read under another zone](time-read-under-another-zone.md)
- [A trigger refuses a row for its drawn key](trigger-refuses-a-drawn-key.md)
- [Values that cannot be repeated, and were in no doubt](unrepeatable-values-in-no-doubt.md)
- [Three more ways past a sequence's lower bound](unseen-set-backs-prove-a-false-run.md)
- [VACUUM behind an empty statement was a regression](vacuum-behind-an-empty-statement-is-a-regression.md)
- [A waiter for a moved row is a regression](waiter-for-a-moved-row.md)
- [A restore differed from production where a dump takes something for granted](what-a-dump-takes-for-granted.md)
- [Unseen work on the test database, and a swallowed fault, were called regressions](what-production-left-alone.md)
- [A statement with an accent in its name lost its parameters' types](bug-accented-statement-has-no-types.md)
- [A committing call filled a temporary table](bug-committing-call-fills-a-temporary-table.md)
- [Everyday events that still give a wrong verdict](bug-everyday-events-left-open.md)
- [A held cursor over a new function wrote twice](bug-held-cursor-over-a-new-function.md)
- [An upsert kept its old large object](bug-large-object-made-only-if-missing.md)
- [A pooler's used server process gave a false regression](bug-poolers-used-session-is-a-regression.md)
- [A queue's take overtook a commit](bug-take-overtakes-a-commit.md)
- [Faults of the test server were regressions](bug-test-faults-were-regressions.md)
- [Unprobed writes were replayed twice](bug-unprobed-writes-are-applied-twice.md)
- [A check of xmin skipped a soft delete](bug-xmin-check-skips-a-soft-delete.md)
- [xmin used without its name](bug-xmin-in-a-json-row-is-a-regression.md)
- [xmin behind an EXECUTE](bug-xmin-in-a-prepare-is-a-regression.md)
- [A batch that named a row twice was a regression](bug-batch-names-a-row-twice.md)
- [Four ways for chance to reach a value were not followed](bug-chance-that-was-not-followed.md)
- [Code took table locks out of order](bug-code-took-table-locks-out-of-order.md)
- [Conditions confined reads that they do not confine](bug-conditions-confined-too-much.md)
- [A default lost its side effects](bug-default-lost-its-side-effects.md)
- [A deferred key with one action lost its check](bug-deferred-key-with-one-action.md)
- [A bypassing job's partition lacked its own parts](bug-direct-partitions-lacked-their-parts.md)
- [A change to a bypassing write that failed is missed](bug-direct-write-that-failed.md)
- [A parallel `pg_dump` was a regression](bug-exported-snapshot.md)
- [An identity's stand-in took a value that the identity ignores or refuses](bug-identity-takes-any-value.md)
- [A large object that was made in `FROM` kept a run inconclusive](bug-large-object-made-in-from.md)
- [A lost piece of a `COPY` passed for a crash of the server](bug-lost-copy-data-is-a-regression.md)
- [A parameter had another type than its key](bug-parameter-had-another-type.md)
- [A function that writes in a join's filter, and paired sets, were regressions](bug-plan-decides-the-calls.md)
- [A policy's columns were missed](bug-policys-columns-were-missed.md)
- [A table's row changes had a hole](bug-row-changes-had-a-hole.md)
- [Code that met one row twice was taken as exact](bug-runs-that-meet-one-row.md)
- [A replayed schema change met Reprise's own edits](bug-schema-changes-meet-stand-ins.md)
- [A session's own right to call set_config went unused](bug-session-with-its-own-right-to-set-config.md)
- [pg_trgm's `set_limit` put every table in doubt](bug-set-limit.md)
- [A shadowed table was looked up](bug-shadowed-table-was-looked-up.md)
- [A slow probe put a waiter before its commit](bug-slow-probe-put-a-waiter-first.md)
- [A stable function waited for a migration](bug-stable-function-waited-for-a-migration.md)
- [Stand-ins depended on a client's settings and rights](bug-stand-ins-depend-on-settings.md)
- [A statement met old definitions](bug-statement-met-old-definitions.md)
- [A trigger diverted a row unseen](bug-trigger-diverted-a-row-unseen.md)
- [Phases of two transactions were paired](bug-two-phases-of-two-transactions.md)
- [A statement with an odd name lost its parameters' types](bug-undescribed-statement-with-an-odd-name.md)
- [An unforeseen write had no stamp](bug-unforeseen-write-had-no-stamp.md)
- [A unique index without columns ordered nothing](bug-unique-index-without-columns.md)
- [What no list named was exact](bug-unlisted-types-and-functions.md)
- [A prepared transaction lost its `SET`](bug-unpaired-prepare-loses-its-set.md)
- [Someone else's work went unseen where no trigger could note it](bug-unseen-foreign-work.md)
- [Handed-out values went to other rows, or to none](bug-values-go-to-the-wrong-rows.md)
- [A bypassing update beside a virtual column was not applied](bug-virtual-column-in-a-bypassing-update.md)
- [What followed from a late clock was a mismatch](bug-what-a-clock-decides.md)
- [A view on an identity's sequence ended a replay](bug-view-on-an-identitys-sequence.md)
- [Without row changes, an index function's write is not ordered](bug-index-function-writes-unseen.md)
- [A chained transaction lost a read-only mode that a setting had made](bug-chain-lost-a-read-only-setting.md)
- [A compiled set-returning function in VALUES counted as one row](bug-compiled-set-counted-as-one-row.md)
- [Deallocating a parsed statement failed in a replay](bug-deallocate-of-a-parsed-statement.md)
- [A bypassing detach was missed if its partition was dropped with an attached one](bug-detach-hidden-by-a-later-drop.md)
- [Everyday dynamic SQL put every later read in doubt](bug-dynamic-sql-hid-a-planted-change.md)
- [A failed transaction kept its lock on a sequence](bug-failure-keeps-a-sequences-lock.md)
- [Floats that reached a sum through variables counted as exact](bug-floats-summed-through-variables.md)
- [A bypassing COPY FREEZE gave a mismatch](bug-frozen-rows-were-a-mismatch.md)
- [A command under an old snapshot missed an identity's stand-in](bug-identity-remade-since-a-snapshot.md)
- [`IF EXISTS` skipped its work before a commit, and was replayed after it](bug-if-exists-beside-a-commit.md)
- [A routine that locks a table was taken to catch lock timeouts](bug-lock-in-code-counts-as-a-handler.md)
- [A comment hid a disabled login trigger's `SET`](bug-login-triggers-set-behind-a-comment.md)
- [More commands met the stand-ins](bug-more-commands-met-the-stand-ins.md)
- [Without a superuser, a table that the run made had no guard](bug-new-table-had-no-guard-without-a-superuser.md)
- [A table with two million written rows gave no generated values](bug-no-values-from-large-tables.md)
- [The notices of a function in a join's filter followed the plan](bug-notices-in-a-joins-filter.md)
- [One text under two names was one statement in a replay](bug-one-text-under-two-names.md)
- [A filter that dynamic SQL may lack narrowed its read](bug-optional-filter-loses-an-edge.md)
- [A pooler's login gave false regressions](bug-pooler-changes-the-login.md)
- [A binary COPY with a quoted format lost its doubt](bug-quoted-binary-copy.md)
- [A quoted built-in name lost its stand-in](bug-quoted-built-in-names.md)
- [A reserved block of keys was undecidable](bug-reserved-block-was-in-doubt.md)
- [Four more things that a dump lacks passed the fingerprint](bug-restore-misses-later-edits.md)
- [A restore compared citext as text](bug-restore-takes-another-operator.md)
- [Two rows with one hash could lose an edge](bug-row-hashes-could-lose-an-edge.md)
- [A holder that left in its transaction was rolled back too early](bug-skipped-holder-left-too-early.md)
- [A slow commit of a deploy outside a block gave a false regression](bug-slow-implicit-commit-of-a-deploy.md)
- [A stale unnamed statement was a regression](bug-stale-unnamed-statement.md)
- [An unlogged table from after the window put every table in doubt](bug-unlogged-table-after-the-window.md)
- [A change to an upgraded clone's rights or rules went unnoticed](bug-upgraded-clones-rights.md)
- [A time constant is read under the zone of its Parse](bug-zone-changes-after-a-parse.md)
- [`capture show` left out a drained gateway's last requests](bug-drained-gateways-last-requests-were-not-counted.md)
- [A replayed ALTER of an identity made sessions forget their draws](bug-altered-identity-forgets-its-draws.md)
- [A random default went to the wrong row](bug-default-handed-to-the-wrong-row.md)
- [An earlier release's capture gave that release's false regressions](bug-earlier-captures-order.md)
- [An edit between a killed adopt and the next became the base](bug-edit-after-a-killed-adopt.md)
- [Dynamic SQL lost a table whose name it glued together](bug-format-glues-an-identifier.md)
- [A restore went on without a key when its disk was full](bug-full-disk-in-a-restore.md)
- [An heir's dropped default hid its domain's](bug-heir-gets-a-null-default.md)
- [A replay lets an identity's sequence be disowned](bug-identitys-sequence-is-disowned.md)
- [A pooled session that set its time zone was in doubt](bug-pooled-session-that-sets-its-zone-is-in-doubt.md)
- [A pooler hid an advisory lock from before the start](bug-pooler-hides-an-earlier-advisory-lock.md)
- [A routine's TRUNCATE put every table in doubt](bug-reload-in-doubt-taints-every-table.md)
- [A restored definition called a later overload](bug-restore-takes-a-later-overload.md)
- [A change to a clone's rights went unnoticed if pg_upgrade came before adopt](bug-rights-change-before-an-upgrade.md)
- [Code that caught its own timeout was a regression](bug-routine-catches-its-timeout.md)
- [A schema change ran code that its text does not show](bug-schema-change-runs-unspelled-code.md)
- [A site's routine was lost in another version of its extension](bug-sites-function-in-a-newer-extension.md)
- [A default with a stand-in compared citext as text](bug-stand-in-loses-a-hidden-operator.md)
- [adopt missed a delete that was not counted](bug-uncounted-delete-is-missed.md)
- [`GROUP BY coalesce(discount, 0)` was a regression](bug-coalesced-price-is-grouped.md)
- [A large object whose OID was cast never passed](bug-large-object-with-a-cast.md)
- [`"now()"` in a JSON argument was a regression](bug-now-in-a-json-argument.md)
- [An outer join on a constant key was a regression](bug-outer-join-on-a-constant-key.md)
- [A sum of a point's coordinate was a regression](bug-sum-of-a-points-coordinate.md)
- [`TG_RELID` that went through a variable was a regression](bug-table-id-through-a-variable.md)
- [A temporary schema's number was a regression](bug-temporary-schemas-number.md)
- [A trigger that added half cents was a regression](bug-trigger-adds-half-cents.md)
- [A trigger that kept the first spelling of a tag was a regression](bug-trigger-keeps-the-first-spelling.md)
- [Nested inserts swapped their random defaults](nested-inserts-swapped-defaults.md)
