package reprise.runtime;

/**
 * Where to call, and who must answer there. A caller that counts answers, or picks a node by what
 * it holds, must not reach one that its own cluster.toml or the DNS takes for another.
 *
 * @param identity one that the server {@linkplain RpcServer#answerAs answers as}
 */
public record Callee(Address address, String identity) {}
