package org.guardmesh.core.service.alert.facade;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ForeignRecords;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.order.ConfirmationSender;
import org.guardmesh.core.service.alert.order.ConfirmationTable;
import org.guardmesh.core.service.alert.order.OrderSubject;
import org.guardmesh.core.service.alert.receipt.DeliveryQuery;
import org.guardmesh.core.service.alert.receipt.FloodedQueryResponder;
import org.guardmesh.core.service.alert.receipt.PeerSelector;
import org.guardmesh.core.service.alert.receipt.Receipt;
import org.guardmesh.core.service.alert.receipt.SaveTracker;
import org.guardmesh.core.service.alert.receipt.StormReceipts;
import org.guardmesh.core.service.alert.receipt.Witness;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.record.RecordPolicy;
import org.guardmesh.core.service.alert.repair.Replicator;
import org.guardmesh.core.service.alert.submit.Admission;
import org.guardmesh.core.service.alert.submit.ChainMerger;
import org.guardmesh.core.service.alert.submit.CloneDetector;
import org.guardmesh.core.service.alert.submit.EarlierBootMerger;
import org.guardmesh.core.service.alert.submit.Outbox;
import org.guardmesh.core.service.alert.submit.Retention;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/**
 * The alert logs of one node. docs/internals/alerts.md describes how the parts keep the promises.
 */
public final class AlertService implements AlertApi {
  /** Decides whether a new order may carry a photo. */
  public interface PhotoCheck {
    void checkPhoto(PhotoId photo) throws RefusedException;
  }

  private final NodeContext context;
  private final Directory directory;
  private final AlertLog log;
  private final UrgentAlerts urgentAlerts;
  private final Replicator replicator;
  private final SaveTracker tracker;
  private final Outbox outbox;
  private final Admission admission;
  private final ConfirmationSender confirmations;
  private final Retention retention;
  private UnaryOperator<Draft> draftLocator = UnaryOperator.identity();
  private PhotoCheck photoCheck = photo -> {};

  /** Loads the log from {@code storage} and registers the service's messages. */
  public AlertService(
      NodeContext context,
      LinkLayer linkLayer,
      RoutingService routing,
      CommandGradient gradient,
      BooleanSupplier isCommandReachable,
      Keyring keyring,
      Storage storage,
      AlertApi.Listener listener) {
    this.context = context;
    this.directory = keyring.getDirectory();
    Flooder flooder = routing.getFlooder();
    Router router = routing.getRouter();
    AlertLink link = new AlertLink(context, linkLayer);
    PeerSelector peers = new PeerSelector(context, linkLayer, routing, isCommandReachable, keyring);
    log = new AlertLog(context, storage, listener);
    urgentAlerts = new UrgentAlerts(context, log);
    replicator = new Replicator(context, linkLayer, link, flooder, keyring, log, urgentAlerts);
    tracker =
        new SaveTracker(
            context, link, routing, peers, keyring, log, listener, replicator.getAnnouncer());
    outbox = new Outbox(context, link, flooder, keyring, log, urgentAlerts, tracker);
    admission = new Admission(context);
    ConfirmationTable confirmationTable = new ConfirmationTable(log, urgentAlerts);
    confirmations =
        new ConfirmationSender(
            context,
            linkLayer,
            gradient,
            router,
            peers,
            keyring,
            log,
            listener,
            confirmationTable,
            outbox);
    // An observer witnesses a save like a guard, and confirms no delivery.
    boolean isScreen =
        context.getConfig().role() == Role.SCREEN
            && !keyring.getDirectory().isObserver(context.getDeviceId());
    retention = new Retention(context, log, replicator, outbox, urgentAlerts, isScreen);
    StormReceipts stormReceipts = new StormReceipts(context, flooder, keyring, replicator);
    Witness witness =
        new Witness(context, link, router, peers, keyring, log, replicator, tracker::onReceipt);
    FloodedQueryResponder responder = new FloodedQueryResponder(context, flooder, keyring, witness);
    flooder.register(
        DeliveryQuery.TYPE,
        (origin, query, sender, cost, isFirstCopy) -> {
          if (isFirstCopy && isScreen) {
            responder.onQuery(query);
          }
        });
    flooder.setRadioGate(Receipt.TYPE, () -> !link.isCongested());
    flooder.register(
        Receipt.TYPE,
        (origin, receipt, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            tracker.onReceipt(receipt);
            if (isScreen) {
              stormReceipts.onOtherReceipt(receipt);
              responder.onOtherReceipt(receipt);
            }
          }
        });
    if (isScreen) {
      log.addObserver(stormReceipts);
    }
    CloneDetector cloneDetector = new CloneDetector(context, outbox);
    ChainMerger merger = new ChainMerger(context, link, log, replicator, outbox);
    List.of(
            urgentAlerts,
            merger,
            new EarlierBootMerger(context, log, outbox),
            tracker,
            outbox,
            admission,
            witness,
            confirmationTable,
            confirmations,
            cloneDetector)
        .forEach(log::addObserver);
    log.load(new ForeignRecords(keyring)::checkEntry);
    context.addShutdownTask(outbox::flushRecords);
  }

  /** Sets how long records are kept. It has an effect on screens, which decide for the venue. */
  public void setRetentionS(long periodS) {
    retention.setPeriodS(periodS);
  }

  /**
   * Returns the time since a neighbor last had exactly this node's records, or null if none has had
   * them since the start.
   */
  public @Nullable Long getSyncAgeUs() {
    return replicator.getSyncAgeUs();
  }

  /** Sets the function that adds this device's position to a submitted draft. */
  public void setDraftLocator(UnaryOperator<Draft> locator) {
    draftLocator = locator;
  }

  public void setPhotoCheck(PhotoCheck check) {
    photoCheck = check;
  }

  public UrgentAlerts getUrgentAlerts() {
    return urgentAlerts;
  }

  /** Notes that the event loop runs again after a pause. */
  public void onResumed() {
    urgentAlerts.onResumed();
  }

  /** Returns whether this device has raised an emergency that is neither resolved nor expired. */
  public boolean hasOwnOpenEmergency() {
    return urgentAlerts.hasOwnOpenEmergency();
  }

  @Override
  public String submitAlert(Draft submitted, long ageMs) throws RefusedException {
    return submitAlert(submitted, ageMs, "", List.of());
  }

  /**
   * Accepts a draft that {@code authorStaffId} wrote: see {@link Directory#getAuthor}. For {@code
   * staffIds}, see {@link OrderSubject#findHolders}.
   */
  public String submitAlert(
      Draft submitted, long ageMs, String authorStaffId, List<String> staffIds)
      throws RefusedException {
    String firstId = findSubmission(submitted);
    if (firstId != null) {
      return firstId;
    }
    directory.checkNotSuspended(context.getDeviceId());
    directory.checkNotObserver(context.getDeviceId(), "submit alerts, orders or their replies");
    Role role = context.getConfig().role();
    RecordPolicy.checkDraft(role, context.getDeviceId(), submitted);
    Draft draft = OrderSubject.resolveSubject(draftLocator.apply(submitted), directory);
    if (isConfirmation(draft)) {
      return confirmations.confirm(draft.subject());
    }
    if (draft.photo() != null) {
      photoCheck.checkPhoto(draft.photo());
    }
    Map<Integer, Identity> holders = OrderSubject.findHolders(draft, staffIds, directory);
    admission.takeToken(draft.isEmergency());
    RecordId id =
        outbox.add(
            draft, ageMs, holders, directory.getAuthor(context.getDeviceId(), authorStaffId));
    admission.addRequest(draft, id);
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_SUBMITTED);
    return id.toString();
  }

  @Override
  public @Nullable String findSubmission(Draft draft) throws RefusedException {
    RecordId id = isConfirmation(draft) ? null : admission.findRequest(draft);
    return id == null ? null : id.toString();
  }

  private boolean isConfirmation(Draft draft) {
    return context.getConfig().role() == Role.GUARD && draft.kind() == Kind.ACKNOWLEDGE;
  }

  @Override
  public List<Entry> readAlerts(String cursor, int limit) {
    return isLocked() ? List.of() : log.readEntries(cursor, limit);
  }

  /** Returns the record {@code id} and a resolution of it, as far as the log has them. */
  public List<Entry> readWithResolution(String id) {
    RecordId recordId = RecordId.parse(id);
    if (recordId == null || isLocked()) {
      return List.of();
    }
    return Stream.of(log.readRecord(recordId), log.readResolution(recordId))
        .filter(record -> record != null && record.getKind() != null)
        .map(record -> record.toClientEntry("", 0, false, true))
        .collect(Collectors.toList());
  }

  @Override
  public UrgentPage readUrgentAlerts(String cursor, long afterSerial, int limit) {
    return isLocked()
        ? new UrgentPage(List.of(), afterSerial)
        : urgentAlerts.readPage(cursor, afterSerial, limit);
  }

  @Override
  public @Nullable Status getAlertStatus(String id) {
    RecordId recordId = RecordId.parse(id);
    if (recordId == null) {
      return confirmations.findStatus(id);
    }
    boolean isOwn =
        recordId.getSender() == context.getDeviceId()
            && (outbox.isAssigned(recordId) || log.getChains().contains(recordId));
    return isOwn ? tracker.getStatus(recordId) : null;
  }

  @Override
  public boolean isCurrent() {
    return !isLocked() && replicator.isCurrent();
  }

  @Override
  public boolean isAwaitingResolutions(String cursor) {
    return urgentAlerts.isAwaitingResolutions(cursor);
  }

  /** A suspended device still stores and forwards records, but shows its finder none. */
  private boolean isLocked() {
    return !directory.mayReadAlerts(context.getDeviceId());
  }

  /** Sets the receiver of the signals that alerts are overdue. */
  public void setCongestionListener(Consumer<CongestionSignal> listener) {
    replicator.getPreemption().setListener(listener);
  }
}
