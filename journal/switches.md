# Switches that are off by default

A default must be right and safe for someone who has read nothing. A switch that trades speed against something has its own entry, which the
comment beside it names. The ones here were decided by reasoning, and nothing was measured.

| Switch | On by default, it would |
|---|---|
| `replay --skip-idle` | take away the pauses in which a database vacuums and writes checkpoints, so a paced run's latencies would not be production's. |
| `--no-values` | make every mismatch need a second command. What a pipeline prints has no values anyway. |
| `down --allow-gap` | lose a capture without a word. |
| `drain --allow-gap` | drop a capture's row changes without a word. |
| `down --disconnect` | let a tidy-up cut off production's clients. |
| `demo --postgres` | make the first run depend on a server's programs. |
| `--json`, `REPRISE_LOG` | bury the result for a person. |
| `REPRISE_JAVA_OPTIONS` | need a value, and no heap size fits every machine. |
