# Packed captures, and clusters with one side

A lab often cannot reach production, so a capture must travel as a file. It has all of production's rows.

| Encryption | |
|---|---|
| The age format | A standard tool could open the file, but its Java library was not available to the build. |
| CMS with a password, from the library that makes certificates | One GCM stream holds 64 GB at most, and its text is unverified until the end. |
| **Tink's streaming AES-GCM, under a key from scrypt** | Chosen. Each segment is verified before it is used, and a cut is noticed. |

Inside, each part has a hash, so an unencrypted file is verified too. `unpack` makes the capture as an import does, so a failure leaves nothing and the same proof of completeness runs.

A lab cannot ask production who it is. A test server with production's system identifier may be production after a restart, so the lab refuses it. An adopted clone is told apart by
[its commit log](physical-clones.md).
