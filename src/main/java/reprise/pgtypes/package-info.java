/** PostgreSQL's types, their text and binary forms, and its errors. */
@NullMarked
package reprise.pgtypes;

import org.jspecify.annotations.NullMarked;
