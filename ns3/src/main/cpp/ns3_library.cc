// The native methods of org.guardmesh.ns3.Ns3Library: 802.11a ad hoc radios of ns-3 3.37.
// ns-3's defaults are the field profile's noise, detection thresholds and error table.
#include <ns3/network-module.h>
#include <ns3/wifi-module.h>

#include "org_guardmesh_ns3_Ns3Library.h"
#include "venue_loss_model.h"

using namespace ns3;

namespace {

constexpr int kIpAndUdpHeaderBytes = 28;
constexpr uint16_t kExperimentalEtherType = 0x88b5;
// By queue index: VO, VI, BE, BK.
constexpr uint8_t kTrafficIds[] = {6, 5, 0, 1};

// Exposes the event queue, whose next timestamp ns3::Simulator does not offer.
struct ExposedScheduler : MapScheduler {
  static inline ExposedScheduler* instance = nullptr;

  static TypeId GetTypeId() {
    static TypeId id =
        TypeId("ExposedScheduler").SetParent<MapScheduler>().AddConstructor<ExposedScheduler>();
    return id;
  }

  ExposedScheduler() { instance = this; }
};

// The total length of the union of intervals that each start when they are added.
struct IntervalUnion {
  Time total, end;

  void AddInterval(Time duration) {
    Time start = std::max(Simulator::Now(), end);
    end = std::max(Simulator::Now() + duration, start);
    total += end - start;
  }

  int64_t GetElapsedUs() const {
    return (total - std::max(end - Simulator::Now(), Time())).GetMicroSeconds();
  }
};

struct Radio : WifiPhyListener {
  Ptr<WifiNetDevice> device;
  Ptr<StationMobility> mobility = CreateObject<StationMobility>();
  IntervalUnion busy, transmit;
  Time broadcast_end;
  double last_signal_dbm = 0;

  void NotifyTxStart(Time duration, double) override {
    busy.AddInterval(duration);
    transmit.AddInterval(duration);
  }
  void NotifyCcaBusyStart(Time duration, WifiChannelListType, const std::vector<Time>&) override {
    busy.AddInterval(duration);
  }
  void NotifyRxStart(Time duration) override { busy.AddInterval(duration); }
  void NotifyRxEndOk() override {}
  void NotifyRxEndError() override {}
  void NotifySwitchingStart(Time) override {}
  void NotifySleep() override {}
  void NotifyOff() override {}
  void NotifyWakeup() override {}
  void NotifyOn() override {}
};

// Never destroyed, because ns-3 refers to the radios until the process exits.
std::vector<Radio>& radios = *new std::vector<Radio>;
std::vector<double> receptions;

void OnSignal(Radio* radio, Ptr<const Packet>, uint16_t, WifiTxVector, MpduInfo,
              SignalNoiseDbm power, uint16_t) {
  radio->last_signal_dbm = power.signal;
}

bool OnReceive(int station, Ptr<NetDevice>, Ptr<const Packet> packet, uint16_t, const Address&) {
  receptions.insert(receptions.end(),
                    {double(packet->GetUid()), double(station), radios[station].last_signal_dbm});
  return true;
}

void OnTransmit(Radio* radio, WifiConstPsduMap psdus, WifiTxVector tx_vector, double) {
  const WifiMacHeader& header = psdus.begin()->second->GetHeader(0);
  if (header.IsQosData() && header.GetAddr1().IsBroadcast()) {
    // ns-3 3.37 doubles the window after an internal collision, and omits the reset after a broadcast.
    radio->device->GetMac()->GetQosTxop(header.GetQosTid())->ResetCw(0);
    radio->broadcast_end =
        Simulator::Now() + WifiPhy::CalculateTxDuration(psdus, tx_vector, WIFI_PHY_BAND_5GHZ);
  }
}

void ConfigureRadio(int station, Ptr<WifiNetDevice> device) {
  Radio* radio = &radios[station];
  radio->device = device;
  device->SetReceiveCallback(MakeBoundCallback(&OnReceive, station));
  Ptr<WifiPhy> phy = device->GetPhy();
  phy->RegisterListener(radio);
  phy->TraceConnectWithoutContext("MonitorSnifferRx", MakeBoundCallback(&OnSignal, radio));
  phy->TraceConnectWithoutContext("PhyTxPsduBegin", MakeBoundCallback(&OnTransmit, radio));
  for (uint8_t traffic_id : kTrafficIds) {
    Ptr<QosTxop> queue = device->GetMac()->GetQosTxop(traffic_id);
    queue->SetTxopLimit(Time());
    queue->SetAifsn(2);
    queue->SetMinCw(15);
    queue->SetMaxCw(1023);
  }
}

std::vector<Wall> ReadWalls(JNIEnv* env, jdoubleArray walls_m) {
  std::vector<Wall> walls;
  for (int offset = 0; offset < env->GetArrayLength(walls_m); offset += 4) {
    double ends[4];
    env->GetDoubleArrayRegion(walls_m, offset, 4, ends);
    walls.push_back({{ends[0], ends[1], 0}, {ends[2], ends[3], 0}});
  }
  return walls;
}

int64_t GetNextEventUs() {
  Scheduler* events = ExposedScheduler::instance;
  return events->IsEmpty() ? -1 : int64_t(events->PeekNext().key.m_ts + 999) / 1000;
}

}  // namespace

#define NATIVE_METHOD(name, ...) \
  Java_org_guardmesh_ns3_Ns3Library_##name(JNIEnv* env, jclass, ##__VA_ARGS__)

void NATIVE_METHOD(createRadios, jint station_count, jlong seed, jdouble tx_power_dbm,
                   jdouble exponent, jdouble wall_loss_db, jdouble shadow_sigma_db,
                   jdouble shadow_correlation_s, jdouble nakagami_m, jint broadcast_mbps,
                   jdoubleArray walls_m) {
  RngSeedManager::SetRun(seed);
  Simulator::SetScheduler(ObjectFactory(ExposedScheduler::GetTypeId().GetName()));
  NodeContainer nodes(station_count);
  radios.resize(station_count);
  for (int station = 0; station < station_count; station++) {
    radios[station].mobility->index = station;
    nodes.Get(station)->AggregateObject(radios[station].mobility);
  }

  auto venue_loss = CreateObject<VenueLossModel>(
      station_count, ReadWalls(env, walls_m), wall_loss_db, shadow_sigma_db, shadow_correlation_s);
  auto path_loss = CreateObject<LogDistancePropagationLossModel>();
  path_loss->SetPathLossExponent(exponent);
  venue_loss->SetNext(path_loss);
  if (nakagami_m > 0) {
    DoubleValue shape(nakagami_m);
    path_loss->SetNext(CreateObjectWithAttributes<NakagamiPropagationLossModel>(
        "m0", shape, "m1", shape, "m2", shape));
  }
  auto channel = CreateObject<YansWifiChannel>();
  channel->SetPropagationDelayModel(CreateObject<ConstantSpeedPropagationDelayModel>());
  channel->SetPropagationLossModel(venue_loss);

  YansWifiPhyHelper phy;
  phy.SetChannel(channel);
  phy.Set("TxPowerStart", DoubleValue(tx_power_dbm));
  phy.Set("TxPowerEnd", DoubleValue(tx_power_dbm));
  WifiMacHelper mac;
  mac.SetType("ns3::AdhocWifiMac", "QosSupported", BooleanValue(true));
  WifiHelper wifi;
  wifi.SetStandard(WIFI_STANDARD_80211a);
  StringValue unicast_mode("OfdmRate24Mbps");
  StringValue broadcast_mode("OfdmRate" + std::to_string(broadcast_mbps) + "Mbps");
  wifi.SetRemoteStationManager("ns3::ConstantRateWifiManager", "DataMode", unicast_mode,
                               "ControlMode", unicast_mode, "NonUnicastMode", broadcast_mode);
  NetDeviceContainer devices = wifi.Install(phy, mac, nodes);
  for (int station = 0; station < station_count; station++) {
    ConfigureRadio(station, DynamicCast<WifiNetDevice>(devices.Get(station)));
  }
}

void NATIVE_METHOD(setPosition, jint station, jdouble x_m, jdouble y_m) {
  radios[station].mobility->SetPosition({x_m, y_m, 0});
}

void NATIVE_METHOD(setPowered, jint station, jboolean is_powered) {
  radios[station].mobility->is_powered = is_powered;
}

jlong NATIVE_METHOD(sendFrame, jint sender, jint destination, jint queue_index,
                    jint payload_bytes) {
  auto packet = Create<Packet>(payload_bytes + kIpAndUdpHeaderBytes);
  SocketPriorityTag priority;
  priority.SetPriority(kTrafficIds[queue_index]);
  packet->AddPacketTag(priority);
  Ptr<WifiNetDevice> device = radios[sender].device;
  Address address =
      destination < 0 ? device->GetBroadcast() : radios[destination].device->GetAddress();
  device->Send(packet, address, kExperimentalEtherType);
  return packet->GetUid();
}

jlong NATIVE_METHOD(getNextEventUs) { return GetNextEventUs(); }

jdoubleArray NATIVE_METHOD(runUntil, jlong time_us) {
  receptions.clear();
  do {
    Simulator::Stop(MicroSeconds(time_us) - Simulator::Now());
    Simulator::Run();
  } while (GetNextEventUs() == time_us);
  jdoubleArray values = env->NewDoubleArray(receptions.size());
  env->SetDoubleArrayRegion(values, 0, receptions.size(), receptions.data());
  return values;
}

// ns-3 dequeues a broadcast when its transmission starts.
jint NATIVE_METHOD(getQueueLength, jint station, jint queue_index) {
  const Radio& radio = radios[station];
  Ptr<QosTxop> queue = radio.device->GetMac()->GetQosTxop(kTrafficIds[queue_index]);
  return queue->GetWifiMacQueue()->GetNPackets() +
         (queue->GetAccessCategory() == AC_BE && radio.broadcast_end > Simulator::Now());
}

jlong NATIVE_METHOD(getBusyUs, jint station) { return radios[station].busy.GetElapsedUs(); }

jlong NATIVE_METHOD(getTransmitUs, jint station) {
  return radios[station].transmit.GetElapsedUs();
}
