# Large uploads killed a gateway

**Found by** an independent model-run test of the gateway. Twelve parameters of 40 MB at once filled a heap of 512 MiB.

**Cause.** Each message of up to 64 MiB was gathered in a buffer that doubled, and copied. Nothing counted that.

**Fix.** A message of over 256 KiB is gathered only if the gateway's budget has room for it twice. Otherwise it passes in parts. That is a gap, so during a capture it first waits for room.
The wait ends after 2 s, since those who have the room may be waiting for its locks.

The first fix stopped there, and a gateway that recorded still died: encoding a record took seven times its size, after the room had been given back.
It now takes five times, and a recorded message keeps six times its size until it is encoded.

**Cost.** That wait. A message of over a twelfth of the heap is a gap, and so is a text of over a twentieth.

**Tests.** `proxy/uploads-kill-the-gateway`, in which all uploads now overlap for certain, `proxy/recorded-uploads-kill-the-gateway` and `proxy/uploads-take-turns-in-a-capture`.
