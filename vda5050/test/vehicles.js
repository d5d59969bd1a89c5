// Runs simulated vehicles of vda-5050-lib: node vehicles.js BROKER_URL VERSION RECORD SERIAL...
// Each writes what it gets and does to the record before any state can show that, so a kill hides nothing.
const fs = require("node:fs");
const { AgvController, VirtualAgvAdapter } = require("vda-5050-lib");

const [brokerUrl, vdaVersion, record, ...serials] = process.argv.slice(2);

// The test gives each order a last node of its own.
const jobOf = (order) => order.nodes.at(-1).nodeId;

class RecordingVehicle extends AgvController {
  note(what, job, message) {
    fs.appendFileSync(record, `${JSON.stringify({ what, job, vehicle: this.agvId.serialNumber, message })}\n`);
  }

  _processOrder(order) {
    this.note("order", jobOf(order), order);
    super._processOrder(order);
  }

  _processInstantActions(actions) {
    this.note("instantActions", "", actions);
    super._processInstantActions(actions);
  }

  _acceptOrder(order, mode) {
    this.note("drive", jobOf(order));
    this.unfinished = order;
    super._acceptOrder(order, mode);
    if (jobOf(order).startsWith("stopped")) {
      const actions = [{ actionType: "cancelOrder", actionId: this.createUuid(), blockingType: "NONE" }];
      const { headerId, timestamp, version, manufacturer, serialNumber } = order;
      setTimeout(() => super._processInstantActions({ headerId, timestamp, version, manufacturer, serialNumber, actions }), 100);
    }
  }

  _cancelOrder(context) {
    if (context.action.actionId.startsWith("cancel-")) this.note("cancel", jobOf(this.currentOrder));
    super._cancelOrder(context);
  }

  _publishCurrentState() {
    const { lastNodeId, nodeStates, actionStates } = this._currentState;
    const finished = (action) => actionStates.some((s) => s.actionId === action.actionId && s.actionStatus === "FINISHED");
    const order = this.unfinished;
    if (order && lastNodeId === jobOf(order) && nodeStates.length === 0 && order.nodes.flatMap((n) => n.actions).every(finished)) {
      this.note("finish", jobOf(order));
      this.unfinished = undefined;
    }
    return super._publishCurrentState();
  }
}

async function start(serialNumber) {
  const vehicle = new RecordingVehicle(
    { manufacturer: "sim", serialNumber },
    {
      interfaceName: vdaVersion.startsWith("2") ? "uagv" : "vda5050",
      vdaVersion,
      transport: { brokerUrl, username: "vehicle", password: "wheels", heartbeat: 5, reconnectPeriod: 300, connectTimeout: 3000 },
    },
    { agvAdapterType: VirtualAgvAdapter, publishVisualizationInterval: 0 },
    { vehicleSpeed: 10, tickRate: 20, batteryMaxReach: 1e9 },
  );
  for (;;) {
    try {
      return await vehicle.start();
    } catch {
      await new Promise((resolve) => setTimeout(resolve, 300));
    }
  }
}

serials.forEach(start);
