# A tree that shows the data's way

## Problem

`postgres` had packages of 109 (`replay`), 108 (`objects`), 76 (`proxy`) and 74 (`ordering`) files. `ordering` imported `replay` for three classes,
and the readers of the WAL and of row changes imported `proxy` for one. Nothing checked directions inside a module.
85 names stood for more than one top-level class, and others, such as `Tap` and `Diary`, said nothing of their job.

## Options

The class graph came from the compiler's attributed trees, so that it has constants, which bytecode inlines, and types that are only inferred.
Each layout was first tried on that graph.

| Option | Result |
|---|---|
| One `format` package for raw records, `Directions`, `Needs` and `Beginning` | Cycles: `Directions` uses the analysis and `Needs`, and both use raw records. With only `Directions` and its three helpers there, 5 uses pointed upward. |
| `raw` low, and `directions` above `analysis` and `state` | No cycle among the 13 parts. Chosen. |
| `catalog` as a part below `analysis` | `Schema` caches each statement's `Effects`, and `Table` holds its keys' layout and its traced rows: 23 uses pointed upward. It stays inside `analysis`. |
| Only packages that form no cycle | `Effects`, `Schema` and `Footprint` reach nearly all of the analysis and are reached by it, so one package would keep most of its 108 files. |
| Packages by subject within a part, cycles or not | At most 33 files in a package of `postgres`. Chosen. |

The price is that 1,738 of the 8,595 package-private declarations, tests included, became public, 16 of them only for tests.
Just those were widened that another package uses.

Five uses were turned around by hand, which layered `gateway` and `state`, and `replay` but for one pair: `Probes` takes an `Observer` and has its own
SQLSTATE, `Recording` and `SearchPaths` take only what they need, and the timeouts' names have a class of their own.

## What is left

- The packages of `analysis` use each other, since `Effects` holds the nested types of the classes that fill it. Those types would have to move out first.
- So do those of `order`: `CapturedSession` holds each tracker's state, and each tracker takes the session.
- `Judge` asks second queries over the session's connection, which ties `compare` to `execute`. The store's `sql` and its `expr` and `syntax` share `Parsed` and `Inputs`.
- `cli` has 45 files, and `store.kv` 42.
- Stored JSON is named after records' components, so `shell`, `chance`, `chanceChannels` and `strays` keep their names. So do the sentences that a capture stores.
  Elsewhere, what earlier entries call a "stray" is a bypass commit.

## Checks

- The three saved raw streams of `OrderingTest` gave the same 339,656 bytes of output before and after the moves and renames: blocks, needs, caveats and side blobs.
- `capture export` of the stored PostgreSQL captures, formats 1 to 8, still equals the saved exports.
- All 42 mutants applied and compiled.

One wrong guess: that a variable named after its class could always follow it. `Beginning.shell` is a stored field, and the compiler would not have objected.
Every record with a renamed component was therefore checked not to be stored.

## Old and new names

Earlier entries of the journal use the old names. Packages of `postgres`:

| Old | New |
|---|---|
| `proxy` | `gateway.*` |
| `source` | `capture.*` |
| `ordering` | `order.*` |
| `replay` | `replay.*`, `directions` |
| `objects` | `analysis.*` |
| `base` | `state.base`, `state.describe`, `state.scan` |
| `state`, `cuts` | `state.advance`, `state.cut` |
| `rows`, `wal` | `changes.logical`, `changes.wal` |
| `text`, `syntax` | `sql.text`, `sql.parse` |
| `server` | `connection`, `result` |

Classes:

| Old | New |
|---|---|
| `postgres.proxy.Backlog` | `postgres.gateway.wire.UnsentMessages` |
| `postgres.proxy.Batch` | `postgres.gateway.record.PipelinedWrites` |
| `postgres.proxy.Brevity` | `postgres.gateway.statement.QueryDuration` |
| `postgres.proxy.Budget` | `postgres.gateway.wire.MemoryBudget` |
| `postgres.proxy.Control` | `postgres.raw.GatewayControl` |
| `postgres.proxy.Cue` | `postgres.gateway.statement.KeywordPattern` |
| `postgres.proxy.Defaults` | `postgres.gateway.statement.DefaultUse` |
| `postgres.proxy.Description` | `postgres.gateway.statement.ResultDescription` |
| `postgres.proxy.Diary` | `postgres.gateway.record.SessionLog` |
| `postgres.proxy.Draws` | `postgres.gateway.record.SequenceProbes` |
| `postgres.proxy.Execution` | `postgres.gateway.record.ProbedExecution` |
| `postgres.proxy.Exposures` | `postgres.gateway.redact.PasswordExposures` |
| `postgres.proxy.Greeting` | `postgres.gateway.record.SessionOpening` |
| `postgres.proxy.Handshake` | `postgres.gateway.wire.LoginRelay` |
| `postgres.proxy.OpenTransaction` | `postgres.gateway.record.ProbedTransaction` |
| `postgres.proxy.Outline` | `postgres.gateway.statement.SyntaxOutline` |
| `postgres.proxy.Piece` | `postgres.gateway.wire.OutgoingMessage` |
| `postgres.proxy.Pin` | `postgres.gateway.record.SnapshotPin` |
| `postgres.proxy.Positions` | `postgres.gateway.probe.SequencePositions` |
| `postgres.proxy.Prepared` | `postgres.gateway.statement.ParsedStatement` |
| `postgres.proxy.Questions` | `postgres.gateway.probe.IdleQueries` |
| `postgres.proxy.Restatement` | `postgres.gateway.record.QuerySplitter` |
| `postgres.proxy.Screening` | `postgres.gateway.proxy.MessageScreen` |
| `postgres.proxy.Secrets` | `postgres.gateway.record.SessionSecrets` |
| `postgres.proxy.Session` | `postgres.gateway.proxy.ProxySession` |
| `postgres.proxy.SetBacks` | `postgres.gateway.record.SequenceResets` |
| `postgres.proxy.Shapes` | `postgres.gateway.statement.StatementShapes` |
| `postgres.proxy.Silent` | `postgres.gateway.wire.IdleWireListener` |
| `postgres.proxy.Surveyor` | `postgres.gateway.proxy.SessionStatePoller` |
| `postgres.proxy.Tap` | `postgres.gateway.record.SessionRecorder` |
| `postgres.proxy.Veto` | `postgres.gateway.probe.ProbeVeto` |
| `postgres.proxy.Weight` | `postgres.gateway.statement.ParseCost` |
| `postgres.ordering.Aftermath` | `postgres.order.doubt.CauseTaints` |
| `postgres.ordering.Arguments` | `postgres.order.session.CallArguments` |
| `postgres.ordering.ChanceChannels` | `postgres.order.doubt.NondeterministicChannels` |
| `postgres.ordering.ChanceTracker` | `postgres.order.doubt.NondeterminismTracker` |
| `postgres.ordering.Client` | `postgres.order.model.CapturedSession` |
| `postgres.ordering.Fileless` | `postgres.order.model.FilelessObjects` |
| `postgres.ordering.Horizons` | `postgres.order.stamp.VisibilityHorizons` |
| `postgres.ordering.Ledger` | `postgres.order.model.RecordedXids` |
| `postgres.ordering.Output` | `postgres.order.output.StepOutput` |
| `postgres.ordering.Phases` | `postgres.order.stamp.TwoPhaseSteps` |
| `postgres.ordering.Prefetch` | `postgres.order.output.GroupPrefetch` |
| `postgres.ordering.Prelude` | `postgres.order.session.EarlyTransactions` |
| `postgres.ordering.Running` | `postgres.order.stamp.RunningStatements` |
| `postgres.ordering.Stage` | `postgres.order.output.SerialStage` |
| `postgres.ordering.Stamps` | `postgres.order.stamp.StepStamps` |
| `postgres.ordering.Step` | `postgres.order.model.PendingStep` |
| `postgres.ordering.Strays` | `postgres.order.merge.BypassWrites` |
| `postgres.ordering.Touches` | `postgres.order.model.TouchSet` |
| `postgres.ordering.Transaction` | `postgres.order.model.CapturedTransaction` |
| `postgres.objects.Actual` | `postgres.analysis.actual.ActualFootprint` |
| `postgres.objects.Chance` | `postgres.analysis.nondeterminism.Nondeterminism` |
| `postgres.objects.ChanceInCode` | `postgres.analysis.nondeterminism.NondeterminismInCode` |
| `postgres.objects.ChanceInFrom` | `postgres.analysis.nondeterminism.NondeterminismInFrom` |
| `postgres.objects.ChanceInWrites` | `postgres.analysis.nondeterminism.NondeterminismInWrites` |
| `postgres.objects.Changes` | `postgres.analysis.walk.WriteCommands` |
| `postgres.objects.Definitions` | `postgres.analysis.walk.DdlCommands` |
| `postgres.objects.HarmlessChance` | `postgres.analysis.nondeterminism.HarmlessNondeterminism` |
| `postgres.objects.HiddenChance` | `postgres.analysis.nondeterminism.HiddenNondeterminism` |
| `postgres.objects.Keys` | `postgres.analysis.walk.KeyFinder` |
| `postgres.objects.Namesakes` | `postgres.analysis.catalog.SameNamedTables` |
| `postgres.objects.NewestRows` | `postgres.analysis.footprint.NewestRowChecks` |
| `postgres.objects.Repeats` | `postgres.analysis.nondeterminism.RowOrderEffects` |
| `postgres.objects.Residue` | `postgres.analysis.footprint.SessionResidue` |
| `postgres.objects.Result` | `postgres.analysis.effects.ResultFacts` |
| `postgres.objects.Rows` | `postgres.analysis.keys.RowReach` |
| `postgres.objects.Sightings` | `postgres.analysis.actual.ReturnedRows` |
| `postgres.objects.Spares` | `postgres.analysis.generated.SpareValues` |
| `postgres.objects.Survivors` | `postgres.analysis.generated.SurvivingRows` |
| `postgres.objects.Trace` | `postgres.analysis.effects.CodeEffects` |
| `postgres.objects.Tracing` | `postgres.analysis.actual.TableTracer` |
| `postgres.objects.Values` | `postgres.analysis.generated.ExecutionValues` |
| `postgres.objects.Writer` | `postgres.analysis.generated.WritingTransaction` |
| `postgres.base.Definitions` | `postgres.state.base.RestoredCode` |
| `postgres.base.Digests` | `postgres.state.scan.ContentDigests` |
| `postgres.base.Entry` | `postgres.state.base.TocEntry` |
| `postgres.base.Format` | `postgres.state.describe.CaptureFormat` |
| `postgres.base.Moment` | `postgres.state.describe.CaptureBoundary` |
| `postgres.base.Outline` | `postgres.state.describe.SchemaOutline` |
| `postgres.base.Parts` | `postgres.state.describe.BaseParts` |
| `postgres.base.Piece` | `postgres.state.scan.ScanRange` |
| `postgres.base.Program` | `postgres.state.base.ClientProgram` |
| `postgres.base.Rows` | `postgres.state.base.RowCopy` |
| `postgres.base.Scan` | `postgres.state.scan.ScanSession` |
| `postgres.base.Shell` | `postgres.state.describe.DatabaseProperties` |
| `postgres.base.Signature` | `postgres.state.describe.XidSignature` |
| `postgres.source.Bypass` | `postgres.capture.lifecycle.BypassCheck` |
| `postgres.source.Draft` | `postgres.capture.lifecycle.DraftStream` |
| `postgres.source.Ending` | `postgres.capture.lifecycle.EndState` |
| `postgres.source.HeirFlags` | `postgres.capture.production.SubclassFlags` |
| `postgres.source.Lives` | `postgres.capture.roster.GatewayIncarnations` |
| `postgres.source.Lull` | `postgres.capture.lifecycle.LullFinder` |
| `postgres.source.Outset` | `postgres.capture.production.StartNotes` |
| `postgres.source.Rehearsal` | `postgres.capture.lifecycle.TrialRestore` |
| `postgres.source.Scout` | `postgres.capture.stream.LongTransactionReader` |
| `postgres.source.Sessions` | `postgres.capture.production.OwnSessions` |
| `postgres.source.Tries` | `postgres.capture.production.SnapshotAttempts` |
| `postgres.replay.Actors` | `postgres.replay.change.CodeWithUnseenEffects` |
| `postgres.replay.Approach` | `postgres.replay.coordinate.AdvancingDatabase` |
| `postgres.replay.Attempt` | `postgres.replay.execute.ReplayAttempt` |
| `postgres.replay.Batch` | `postgres.replay.execute.RoundTrip` |
| `postgres.replay.Connection` | `postgres.replay.execute.ReplayConnection` |
| `postgres.replay.Defaults` | `postgres.replay.change.DefaultSettings` |
| `postgres.replay.Description` | `postgres.replay.compare.StatementDescription` |
| `postgres.replay.Finish` | `postgres.replay.verdict.RunFinisher` |
| `postgres.replay.Holders` | `postgres.replay.execute.LockHolders` |
| `postgres.replay.Inference` | `postgres.replay.change.TypeInference` |
| `postgres.replay.Layout` | `postgres.replay.database.TableMapping` |
| `postgres.replay.Lessons` | `postgres.replay.verdict.LoginFindings` |
| `postgres.replay.Portal` | `postgres.replay.execute.BoundQuery` |
| `postgres.replay.Positions` | `postgres.replay.database.RestoredSequences` |
| `postgres.replay.Reach` | `postgres.replay.change.ChangeReach` |
| `postgres.replay.Reported` | `postgres.directions.ReportedParameters` |
| `postgres.replay.Shape` | `postgres.replay.execute.ReplayShape` |
| `postgres.replay.Shapes` | `postgres.replay.execute.ReplayShapes` |
| `postgres.replay.Spelling` | `postgres.replay.database.ProductionNames` |
| `postgres.server.Backlog` | `postgres.connection.WorkQueue` |
| `postgres.server.Crew` | `postgres.connection.SessionPool` |
| `postgres.server.Raised` | `postgres.result.NoticeDigest` |
| `postgres.raw.Codecs` | `postgres.raw.RecordCodecs` |
| `postgres.raw.Heard` | `postgres.raw.ReceivedNotifications` |
| `postgres.rows.Lookout` | `postgres.changes.logical.SuspectCommitFinder` |
| `postgres.state.Quarantine` | `postgres.state.advance.CloneQuarantine` |
| `postgres.text.Credentials` | `postgres.sql.text.PasswordMask` |
| `postgres.wal.Alarm` | `postgres.changes.wal.BypassAlarm` |
| `postgres.wal.Decoder` | `postgres.changes.wal.WalDecoder` |
| `postgres.wal.LogFiles` | `postgres.changes.wal.WalFiles` |
| `postgres.wal.Trail` | `postgres.changes.wal.WalCommits` |
| `postgres.wal.Watch` | `postgres.changes.wal.WalFollower` |
| `postgres.wal.Writer` | `postgres.changes.wal.WalTransaction` |
| `store.backend.Backlog` | `store.backend.serve.SlowReaders` |
| `store.backend.Connection` | `store.backend.serve.ClientConnection` |
| `store.backend.Footprint` | `store.backend.request.StoreFootprint` |
| `store.backend.HandedTape` | `store.backend.record.CrossLoopSink` |
| `store.backend.Login` | `store.backend.serve.ClientLogin` |
| `store.backend.Queries` | `store.backend.serve.QueryProtocol` |
| `store.backend.Recording` | `store.backend.record.StoreRecording` |
| `store.backend.Recordings` | `store.backend.record.StoreRecordings` |
| `store.backend.Stamper` | `store.backend.record.TransactionStamper` |
| `store.backend.Tape` | `store.backend.record.RequestSink` |
| `store.kv.Allowance` | `store.kv.ReplayAllowance` |
| `store.kv.Checkpoint` | `store.kv.PendingCheckpoint` |
| `store.kv.Codecs` | `store.kv.KvCodecs` |
| `store.kv.Snapshot` | `store.kv.StoreSnapshot` |
| `store.sql.Arguments` | `store.sql.BoundArguments` |
| `store.sql.CopyIn` | `store.sql.CopyLoader` |
| `store.sql.Ordering` | `store.sql.SortOrder` |
| `store.sql.Plan` | `store.sql.StatementPlan` |
| `store.sql.Result` | `store.sql.StatementResult` |
| `store.sql.Settings` | `store.sql.SessionSettings` |
| `store.sql.Shape` | `store.sql.StatementShape` |
| `store.sql.table.Catalog` | `store.sql.table.StoreCatalog` |
| `store.sql.table.Table` | `store.sql.table.StoreTable` |
| `store.sql.syntax.Command` | `store.sql.syntax.StoreCommand` |
| `store.sql.syntax.Node` | `store.sql.syntax.SyntaxNode` |
| `store.sql.syntax.Parser` | `store.sql.syntax.StoreParser` |
| `store.sql.syntax.Tokens` | `store.sql.syntax.TokenCursor` |
| `store.sql.expr.Expr` | `store.sql.expr.TypedExpr` |
| `store.sql.expr.Frame` | `store.sql.expr.EvaluationFrame` |
| `store.sql.expr.Scope` | `store.sql.expr.NameScope` |
| `store.cluster.Layout` | `store.cluster.StoreLayout` |
| `store.cluster.Records` | `store.cluster.StoreRecords` |
| `store.consensus.Scrubber` | `store.consensus.LogScrubber` |
| `store.consensus.Segment` | `store.consensus.LogSegment` |
| `plan.build.Allowance` | `plan.build.BuildAllowance` |
| `plan.build.Build` | `plan.build.StagedBuild` |
| `plan.stages.Job` | `plan.stages.StageJob` |
| `plan.stages.Runs` | `plan.stages.SortedRuns` |
| `capture.Catalog` | `capture.CaptureCatalog` |
| `capture.Layout` | `capture.CaptureLayout` |
| `replay.coordinator.Ledger` | `replay.coordinator.RunLedger` |
| `replay.coordinator.Tally` | `replay.coordinator.RunTally` |
| `replay.protocol.Exchange` | `replay.protocol.GateExchange` |
| `replay.gate.Peers` | `replay.gate.GatePeers` |
| `replay.gate.Seat` | `replay.gate.GateSeat` |
| `replay.agent.Shape` | `replay.agent.StatementText` |
| `workload.Table` | `workload.WorkloadTable` |
| `cli.Startup` | `cli.ClusterStartup` |

## An outsider's try

A model that had not seen the project placed three changes from the tree and the architecture page alone.

| Change | Its guess |
|---|---|
| Switch off another scheduler in a clone | Right |
| Forbid a cut for new session state | The right package, and a wrong idea of the mechanism |
| Hide another secret in a statement's text | Wrong. The page said that `redact` "keeps passwords out", and that work is in `Outside` and `Transcript`. |

The page has since got rows for the last two, and nobody has tried it again.
