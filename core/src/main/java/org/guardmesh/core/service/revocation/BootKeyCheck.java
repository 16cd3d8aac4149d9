package org.guardmesh.core.service.revocation;

import java.util.List;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Asks the devices in reach for a later key before this node uses the one that it booted with.
 *
 * <p>Every boot asks, because a disk that was rolled back looks current. Only a timeout ends the
 * check: a revoked device could confirm the old key, and a venue's first device gets no answer.
 */
final class BootKeyCheck {
  private static final long QUERY_INTERVAL_US = 50_000;
  private static final int MIN_QUERY_COUNT = 3;

  /** Limits the wait for a later key, which a revoked device can announce and never supply. */
  private static final int MAX_QUERY_COUNT = 40;

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final NewEpochBuffer.Requester requester;
  private final Timer timer;
  private final TokenBucket answerBudget = new TokenBucket(50, 50);
  private @Nullable BootCheckExtension extension;
  private int queryCount;
  private int queryLimit = MAX_QUERY_COUNT;
  private int highestUpdateIndex = -1;
  private int bootEpoch;
  private int announcedEpoch;
  private boolean isAnswered;

  BootKeyCheck(
      NodeContext context, LinkLayer link, Keyring keyring, NewEpochBuffer.Requester requester) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.requester = requester;
    timer = context.createTimer(this::queryOrFinish);
    link.registerRecovery(KeyEpoch.TYPE, this::onKeyEpoch);
  }

  void setExtension(BootCheckExtension extension) {
    this.extension = extension;
  }

  void start() {
    bootEpoch = keyring.getRoster().getEpoch();
    link.enterPassiveMode();
    timer.scheduleAt(context.getNowUs());
  }

  /** Restarts the timeout for an authentic {@code update}, unless it can be a repetition. */
  void onUpdateReceived(VenueUpdate update) {
    if (update.getIndex() > highestUpdateIndex) {
      highestUpdateIndex = update.getIndex();
      queryLimit = queryCount + MAX_QUERY_COUNT;
    }
  }

  private void queryOrFinish() {
    int epoch = keyring.getRoster().getEpoch();
    if (queryCount >= (announcedEpoch > epoch ? queryLimit : MIN_QUERY_COUNT)) {
      keyring.retireOldKeys();
      if (extension != null) {
        extension.onKeyChecked();
      }
      link.leavePassiveMode(Math.max(epoch, announcedEpoch) == bootEpoch);
      return;
    }
    Message[] query =
        extension == null
            ? new Message[] {new KeyEpoch(epoch)}
            : new Message[] {new KeyEpoch(epoch), extension.createQuery()};
    for (Medium medium : List.of(Medium.RADIO, Medium.LAN)) {
      if (context.getConfig().media().contains(medium)) {
        link.sendRecovery(medium, Host.BROADCAST, query);
      }
    }
    if (queryCount == 0
        && context.getConfig().role() == Role.GUARD
        && context.getHost().isUplinkAttached()) {
      context
          .getConfig()
          .relayAddresses()
          .forEach(address -> link.sendRecovery(Medium.UPLINK, address, query));
    }
    queryCount++;
    isAnswered = false;
    timer.scheduleAt(context.getNowUs() + QUERY_INTERVAL_US);
  }

  private void onKeyEpoch(Medium medium, long address, KeyEpoch message) {
    int epoch = keyring.getRoster().getEpoch();
    if (message.epoch() < epoch && answerBudget.tryTake(1, context.getNowUs())) {
      link.sendRecovery(medium, address, new KeyEpoch(epoch));
    } else if (message.epoch() > epoch) {
      announcedEpoch = Math.max(announcedEpoch, message.epoch());
      // Every neighbor answers a query, but only the first is asked for its updates.
      if (!isAnswered) {
        isAnswered = true;
        requester.requestUpdates(medium, address);
      }
    }
  }
}
