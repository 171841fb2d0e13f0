package io.seqstore.replication.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpSharesTest {
    @Test
    void onlyHostsThatCatchUpDivideTheBudget() {
        int budgetBytes = ReplicationLimits.ofDefaults(1 << 30, 16).catchUpBudgetBytes();
        CatchUpShares shares = new CatchUpShares(16);
        CatchUpShares.Share first = shares.createShare();
        CatchUpShares.Share second = shares.createShare();

        first.setActive(true);
        first.setActive(true);
        assertThat(first.computeBytes(budgetBytes)).isEqualTo(16 << 20);
        second.setActive(true);
        assertThat(first.computeBytes(budgetBytes)).isEqualTo(8 << 20);
        first.setActive(false);
        assertThat(second.computeBytes(budgetBytes)).isEqualTo(16 << 20);
    }
}
