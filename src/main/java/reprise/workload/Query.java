package reprise.workload;

import java.util.List;
import reprise.model.Statement;

/** A statement for a driver to run. Each argument is a {@code Long} or a {@code String}. */
record Query(Statement statement, List<Object> arguments) {}
