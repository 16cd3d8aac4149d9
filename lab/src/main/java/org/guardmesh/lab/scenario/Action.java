package org.guardmesh.lab.scenario;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event of a scenario. Components are named after their YAML keys, which
 * docs/reference/scenarios.md specifies.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
public sealed interface Action {
  /** Returns the start time, in seconds from the end of the warm-up. */
  double atS();

  /** A request that each of several clients keeps in force for a duration. */
  sealed interface Request extends Action {
    DeviceIds devices();

    double durationS();
  }

  /** An action that changes the emulated network, not a device. */
  sealed interface NetworkChange extends Action {}

  /** An action on devices that only the simulator can perform. */
  sealed interface Simulated extends Action {
    DeviceIds devices();
  }

  /** A request to each device's staff service. A device that is down or paused misses it. */
  sealed interface Staff extends Simulated {}

  /** Each device sends {@code count} alerts. */
  @JsonTypeName("alert")
  record Alert(
      double atS,
      DeviceIds devices,
      String text,
      int count,
      double intervalS,
      double spreadS,
      boolean emergency)
      implements Action {}

  /**
   * Each device, a screen, gives an order to {@code talkgroup}. Each guard in it confirms {@code
   * confirmAfterS} plus a random time of up to {@code confirmSpreadS} after showing the order.
   *
   * @param photoBytes the size of the photo that the order carries, if it has one
   */
  @JsonTypeName("order")
  record Order(
      double atS,
      DeviceIds devices,
      String text,
      String talkgroup,
      double confirmAfterS,
      double confirmSpreadS,
      @Nullable Integer photoBytes)
      implements Action {}

  /** Each device, a screen, reads which devices are in contact. */
  @JsonTypeName("roll_call")
  record RollCall(double atS, DeviceIds devices) implements Action {}

  /** The routes from each device to {@code count} random others are followed, hop by hop. */
  @JsonTypeName("trace_routes")
  record TraceRoutes(double atS, DeviceIds devices, int count) implements Simulated {}

  /**
   * Each device, a guard, presses the emergency button, and cancels the emergency at {@code atS +
   * durationS}.
   */
  @JsonTypeName("emergency")
  record Emergency(
      double atS, DeviceIds devices, double durationS, double spreadS, double keyframeScale)
      implements Action {
    /** The message of the alert. */
    public static final String TEXT = "Emergency";

    public Publish toCameraRequest() {
      return new Publish(atS, devices, durationS, keyframeScale);
    }
  }

  /** Each device hears {@code talkgroup}, or does not if {@code enabled} is false. */
  @JsonTypeName("listen")
  record Listen(double atS, DeviceIds devices, String talkgroup, double durationS, boolean enabled)
      implements Request {}

  /** Each device, a screen, picks its own feeds and emergency channels. */
  @JsonTypeName("wall")
  record Wall(double atS, DeviceIds devices, double durationS) implements Request {}

  /** Each device turns its camera on. */
  @JsonTypeName("publish")
  record Publish(double atS, DeviceIds devices, double durationS, double keyframeScale)
      implements Request {}

  /** Each device requests the video of {@code source}. */
  @JsonTypeName("watch")
  record Watch(double atS, DeviceIds devices, int source, double durationS, double spreadS)
      implements Request {}

  /** Each device, a screen, pins the video of {@code source}. */
  @JsonTypeName("pin")
  record Pin(double atS, DeviceIds devices, int source, double durationS) implements Request {}

  /** Each device holds its talk button. */
  @JsonTypeName("talk")
  record Talk(double atS, DeviceIds devices, String talkgroup, double durationS, boolean emergency)
      implements Request {}

  /** The nth device sends probes to the nth target. */
  @JsonTypeName("ping")
  record Ping(double atS, DeviceIds devices, DeviceIds targets, double intervalS, double durationS)
      implements Request {}

  /** Each device loses power, and restarts after {@code downS} unless that is null. */
  @JsonTypeName("crash")
  record Crash(double atS, DeviceIds devices, @Nullable Double downS, Disk disk)
      implements Action {}

  /** Each device's processes stop for a duration. */
  @JsonTypeName("pause")
  record Pause(double atS, DeviceIds devices, double durationS) implements Action {}

  /** Each device's appends fail for a duration. */
  @JsonTypeName("fill_disk")
  record FillDisk(double atS, DeviceIds devices, double durationS) implements Simulated {}

  /** One random bit flips in one of each device's {@code files}, if it has any. */
  @JsonTypeName("flip_bit")
  record FlipBit(double atS, DeviceIds devices, FileKind files) implements Simulated {}

  /** The person {@code staffId}, who has no talkgroups of their own, signs in on each device. */
  @JsonTypeName("sign_in")
  record SignIn(double atS, DeviceIds devices, String staffId) implements Staff {}

  /** Each device's holder signs out. */
  @JsonTypeName("sign_out")
  record SignOut(double atS, DeviceIds devices) implements Staff {}

  /** Each device, a screen, moves {@code guards} to {@code zone}. */
  @JsonTypeName("move_guards")
  record MoveGuards(double atS, DeviceIds devices, DeviceIds guards, String zone)
      implements Staff {}

  /** Each device, a screen, suspends or reinstates {@code guard}. */
  @JsonTypeName("set_suspended")
  record SetSuspended(double atS, DeviceIds devices, int guard, boolean suspended)
      implements Staff {}

  /** Each device's wall clock steps. */
  @JsonTypeName("clock")
  record Clock(double atS, DeviceIds devices, double stepS) implements Action {}

  /**
   * Each post moves by the vector {@code byM}, or by {@code fraction} of its distance to the point
   * {@code towardM}. Exactly one of the two is present.
   */
  @JsonTypeName("move")
  record Move(
      double atS,
      DeviceIds devices,
      double durationS,
      @Nullable List<Double> byM,
      @Nullable List<Double> towardM,
      @Nullable Double fraction,
      double scatterM)
      implements NetworkChange {}

  /** Cuts every link between the devices and the rest. */
  @JsonTypeName("partition")
  record Partition(double atS, DeviceIds devices, double durationS, boolean oneWay)
      implements NetworkChange {}

  /** Cuts the link between the LAN {@code name} and the others. */
  @JsonTypeName("cut_lan")
  record CutLan(double atS, String name, double durationS) implements NetworkChange {}

  /** Foreign traffic takes {@code share} of the airtime in a disc. */
  @JsonTypeName("jam")
  record Jam(double atS, double xM, double yM, double radiusM, double share, double durationS)
      implements NetworkChange {}

  /** Caps each relay's uplink side. */
  @JsonTypeName("relay")
  record Relay(double atS, DeviceIds devices, double kbps) implements NetworkChange {}

  /** Changes the listed {@code parameters}, by YAML key, of the cell {@code name}. */
  @JsonTypeName("cell")
  record Cell(double atS, String name, @JsonAnyGetter Map<String, Double> parameters)
      implements NetworkChange {}
}
