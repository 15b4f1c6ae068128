# Keeping the tests under 15 minutes

On a slow host `.ci/run` took 15.5 minutes. The tests on real processes start thousands of commands, each a new JVM with no class cache.

Each figure is one run. The host's speed changed by up to twice, and other work shared the machine, so small differences mean little.

| Option | Result |
|---|---|
| Eight forks in place of six, with the longest classes first | 16.5 minutes. The guess that cores were idle was wrong: the load average was over 30. |
| The launcher's class cache for the tests' commands | `SessionStateIT` took 46 s in place of 73. |
| Only the quick compiler for them | It took 64 s, and a third less processor time with its build. |
| All three, and `TestServerClockIT` no longer run as a unit test too | Chosen: 14.5 minutes on the slow host, and 9 once it was faster. |

Running every command from the jar failed: the fault tests' nodes load an agent from the test classes. Those tests start their commands as before. The price is in
[changed-checks.md](changed-checks.md): most commands under test no longer run fully optimised code.
