package io.seqstore.rest.security;

import io.seqstore.common.StoreException;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import java.util.Locale;
import java.util.Map;

/** An authenticated user or API key, with its roles by name. */
record Caller(String name, Map<String, Role> roles) implements Authorizer {
    static final Caller ANONYMOUS = new Caller("_anonymous", Map.of());
    static final String ERROR_TYPE = "security_exception";

    static StoreException createForbiddenError(String reason) {
        return new StoreException(403, ERROR_TYPE, reason);
    }

    @Override
    public boolean isAllowed(Privilege privilege, String indexName) {
        return roles.values().stream().anyMatch(role -> role.grantsPrivilege(privilege, indexName));
    }

    /** Returns this caller if it may use routes of {@code privilege}. Their handlers authorize each index. */
    Authorizer authorizeRoute(Privilege privilege) {
        if (privilege != Privilege.AUTHENTICATED
                && roles.values().stream().noneMatch(role -> role.grantsPrivilege(privilege))) {
            throw createPrivilegeError(
                    switch (privilege) {
                        case CLUSTER_MONITOR -> "cluster privilege [monitor]";
                        case CLUSTER_ADMIN -> "cluster privilege [manage]";
                        default -> "index privilege [" + privilege.name().toLowerCase(Locale.ROOT) + "]";
                    });
        }
        return this;
    }

    void authorizeCredentialManagement() {
        if (roles.values().stream().noneMatch(role -> role.cluster().contains(Role.ALL))) {
            throw createPrivilegeError("cluster privilege [all]");
        }
    }

    private StoreException createPrivilegeError(String description) {
        return createForbiddenError("[" + name + "] with roles " + roles.keySet() + " lacks " + description);
    }
}
