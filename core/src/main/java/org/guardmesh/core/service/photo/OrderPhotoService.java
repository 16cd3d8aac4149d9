package org.guardmesh.core.service.photo;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.airtime.TransferPacer;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on this node exactly the photos of the open orders: it fetches each that the alert log
 * names, and erases it when its last order ends. See docs/operating/photos.md.
 */
public final class OrderPhotoService {
  /** With the limit of one photo, this bounds a handheld's memory to about 1.5 MB. */
  public static final int MAX_OPEN_COUNT = 32;

  /** A screen keeps this many of the newest photos that no order has used yet. */
  static final int MAX_UNUSED_COUNT = 16;

  private static final int MAX_READER_COUNT = 256;

  private record Reader(PhotoId id, Consumer<byte @Nullable []> callback, Timer timer) {}

  private final NodeContext context;
  private final Directory directory;
  private final UrgentAlerts orders;
  private final PhotoFiles files;
  private final PhotoMulticast multicast;
  private final Set<PhotoId> unusedIds = new LinkedHashSet<>();
  private final List<Reader> readers = new ArrayList<>(0);
  private Map<RecordId, PhotoId> photosByOpenOrder = Map.of();
  private long ordersRevision = -1;
  private @Nullable FootageService footage;

  /** Loads the stored photos. {@code orders} must have been restored from the log. */
  public OrderPhotoService(
      NodeContext context,
      LinkLayer link,
      RadioAirtime airtime,
      BooleanSupplier isBackbone,
      Directory directory,
      UrgentAlerts orders,
      Storage storage) {
    this.context = context;
    this.directory = directory;
    this.orders = orders;
    files = new PhotoFiles(context, storage);
    multicast =
        new PhotoMulticast(
            context, link, new TransferPacer(context, airtime), isBackbone, this::onArrival);
    if (context.getConfig().role() == Role.SCREEN) {
      unusedIds.addAll(files.listIds());
    }
  }

  /** Sets the store that takes each photo of this screen to the recorders. */
  public void setFootage(FootageService footage) {
    this.footage = footage;
  }

  /** Applies the orders that have opened or ended since the last call. */
  public void followOpenOrders() {
    if (orders.getRevision() == ordersRevision) {
      return;
    }
    ordersRevision = orders.getRevision();
    Map<RecordId, PhotoId> previous = photosByOpenOrder;
    photosByOpenOrder = orders.listOrderPhotos();
    for (PhotoId id : previous.values()) {
      if (!isOpen(id)) {
        multicast.stopPhoto(id);
        answerReaders(id);
      }
    }
    photosByOpenOrder.forEach(
        (orderId, id) -> {
          if (!previous.containsKey(orderId)) {
            unusedIds.remove(id);
          }
        });
    for (PhotoId id : new LinkedHashSet<>(photosByOpenOrder.values())) {
      if (!previous.containsValue(id)) {
        multicast.startPhoto(id, files.findPhoto(id));
      }
    }
    eraseObsoletePhotos();
  }

  /**
   * Stores {@code photo} for an order of this screen, and for the evidence. An order can carry it
   * at once, also if the disk fails.
   *
   * @throws RefusedException with the reason {@code forbidden}, {@code suspended}, {@code invalid}
   *     or {@code too_large}
   */
  public PhotoId addPhoto(byte[] photo) throws RefusedException {
    checkNewPhoto(photo);
    PhotoId id = PhotoId.compute(photo);
    boolean isAwaited = isOpen(id) && files.findPhoto(id) == null;
    unusedIds.remove(id);
    unusedIds.add(id);
    while (unusedIds.size() > MAX_UNUSED_COUNT) {
      unusedIds.remove(unusedIds.iterator().next());
    }
    files.addPhoto(id, photo);
    if (footage != null) {
      footage.addPhoto(photo, failure -> {});
    }
    eraseObsoletePhotos();
    if (isAwaited) {
      multicast.startPhoto(id, photo);
      answerReaders(id);
    }
    return id;
  }

  private void checkNewPhoto(byte[] photo) throws RefusedException {
    if (context.getConfig().role() != Role.SCREEN) {
      throw new RefusedException("forbidden", "only a screen can add a photo for an order");
    }
    directory.checkNotObserver(context.getDeviceId(), "add a photo for an order");
    directory.checkNotSuspended(context.getDeviceId());
    FootageService.checkPhoto(photo);
    JpegStructure.checkFile(photo);
  }

  /** Checks that a new order of this screen can carry the photo {@code id}. */
  public void checkNewOrder(PhotoId id) throws RefusedException {
    followOpenOrders();
    if (files.findPhoto(id) == null) {
      throw new RefusedException(
          "unknown_photo", "this screen does not have photo " + id.hex() + "; add it again");
    }
    if (!isOpen(id) && Set.copyOf(photosByOpenOrder.values()).size() >= MAX_OPEN_COUNT) {
      throw new RefusedException(
          "too_many_photos", MAX_OPEN_COUNT + " photos are in open orders; end one of them first");
    }
  }

  /**
   * Passes an open order's photo to {@code callback}, now or on its arrival. It passes null after
   * {@code timeoutUs}, or if the order ends first.
   *
   * @throws RefusedException with the reason {@code unknown_photo}, {@code suspended} or {@code
   *     rate_limit}
   */
  public void readPhoto(PhotoId id, long timeoutUs, Consumer<byte @Nullable []> callback)
      throws RefusedException {
    followOpenOrders();
    if (!directory.mayReadAlerts(context.getDeviceId())) {
      throw new RefusedException("suspended", "this device is suspended, and shows no photo");
    }
    if (!isOpen(id)) {
      throw new RefusedException(
          "unknown_photo", "no open order on this device has photo " + id.hex());
    }
    if (files.findPhoto(id) != null || timeoutUs == 0) {
      callback.accept(files.findPhoto(id));
      return;
    }
    if (readers.size() == MAX_READER_COUNT) {
      throw new RefusedException("rate_limit", MAX_READER_COUNT + " requests wait for a photo");
    }
    Timer timer = context.createTimer(() -> answerReaders(reader -> !reader.timer.isPending()));
    timer.scheduleAt(context.getNowUs() + timeoutUs);
    readers.add(new Reader(id, callback, timer));
  }

  private boolean isOpen(PhotoId id) {
    return photosByOpenOrder.containsValue(id);
  }

  private void onArrival(PhotoId id, byte[] photo) {
    context.getCounters(PhotoCounter.class).increment(PhotoCounter.ORDER_PHOTO_RECEIVED);
    files.addPhoto(id, photo);
    answerReaders(id);
  }

  private void eraseObsoletePhotos() {
    for (PhotoId id : files.listIds()) {
      if (!isOpen(id) && !unusedIds.contains(id)) {
        files.erasePhoto(id);
      }
    }
  }

  private void answerReaders(PhotoId id) {
    answerReaders(reader -> reader.id.equals(id));
  }

  private void answerReaders(Predicate<Reader> isDue) {
    for (Reader reader : List.copyOf(readers)) {
      if (isDue.test(reader)) {
        readers.remove(reader);
        reader.timer.cancel();
        boolean isReadable = isOpen(reader.id) && directory.mayReadAlerts(context.getDeviceId());
        reader.callback.accept(isReadable ? files.findPhoto(reader.id) : null);
      }
    }
  }
}
