package org.guardmesh.core.service.alert.receipt;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * On a screen, answers the flooded {@link DeliveryQuery} of a sender whose routes have failed, and
 * its disk or its witnesses too. The receipt is flooded too, and the first screen's suppresses
 * those of the others.
 */
public final class FloodedQueryResponder {
  private static final long MAX_DELAY_US = 100_000;

  private final NodeContext context;
  private final Flooder flooder;
  private final Keyring keyring;
  private final Witness witness;
  private final Timer timer;
  private final Map<ChainId, RecordId> heads = new LinkedHashMap<>();

  public FloodedQueryResponder(
      NodeContext context, Flooder flooder, Keyring keyring, Witness witness) {
    this.context = context;
    this.flooder = flooder;
    this.keyring = keyring;
    this.witness = witness;
    this.timer = context.createTimer(this::floodReceipts);
  }

  public void onQuery(DeliveryQuery query) {
    RecordId head = query.head();
    witness.enqueue(
        head,
        () -> {
          heads.merge(
              head.chain(),
              head,
              (first, second) -> first.sequence() > second.sequence() ? first : second);
          timer.scheduleNoLaterThan(
              context.getNowUs() + context.getRandom().nextLong(MAX_DELAY_US));
        });
  }

  public void onOtherReceipt(Receipt receipt) {
    for (RecordId head : receipt.heads()) {
      heads.computeIfPresent(
          head.chain(), (chain, pending) -> pending.sequence() <= head.sequence() ? null : pending);
    }
  }

  private void floodReceipts() {
    for (List<RecordId> page : RecordId.partition(new ArrayList<>(heads.values()))) {
      flooder.flood(TrafficClass.ALERT, Receipt.sign(keyring, page), Flooder.UNLIMITED_HOPS);
    }
    heads.clear();
  }
}
