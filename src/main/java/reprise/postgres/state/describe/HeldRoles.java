package reprise.postgres.state.describe;

import java.util.List;
import reprise.postgres.connection.Database;

/** The roles that a server had at some moment, with their memberships and rights on parameters. */
public record HeldRoles(List<Role> roles, List<String> parameterRights) {
  public static final HeldRoles NONE = new HeldRoles(List.of(), List.of());

  public static HeldRoles of(Database server) {
    return new HeldRoles(
        Role.all(server),
        RoleList.of(server).parameterRights().stream()
            .map(RoleList.ParameterRight::inWords)
            .toList());
  }

  public boolean has(String role) {
    return roles.stream().anyMatch(it -> it.name().equals(role));
  }

  public boolean has(RoleList.ParameterRight right) {
    return parameterRights.contains(right.inWords());
  }

  /** A superuser is a member of every role. */
  public boolean isMember(String user, String role) {
    return roles.stream()
        .filter(it -> it.name().equals(user))
        .anyMatch(it -> it.memberOf().contains(role) || it.attributes().contains("SUPERUSER"));
  }
}
