import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { Roster } from "#console/api/roster.js";
import { OrderStates } from "#console/handheld/order-states.js";
import { createEntry, createLog, createStorage, GUARD, SCREEN } from "./fixtures.js";

beforeEach(() => Object.assign(globalThis, { localStorage: createStorage() }));

/** @param {number} count */
function createOrders(count) {
  return Array.from({ length: count }, (_, index) =>
    createEntry(`order-${index}`, { kind: "order", sender: SCREEN, subject: "all" }),
  );
}

function loadPage() {
  const { log, deliver } = createLog();
  /** @type {any} */
  const session = {
    log,
    roster: new Roster(),
    device: { id: GUARD },
    connection: { getAgeMs: () => 0 },
    outbox: { submit: () => {} },
  };
  return { states: new OrderStates(session), deliver };
}

test("announces the end of each of 300 orders", () => {
  const { states, deliver } = loadPage();
  const orders = createOrders(300);
  deliver(orders);
  states.markShown(states.getOpenOrders());

  deliver(orders.map(({ id }) => createEntry(`end-${id}`, { kind: "resolve", subject: id })));

  assert.equal(states.getEndedOrders().length, 300);
});

test("deletes the states of expired orders only once the log is complete", () => {
  const orders = createOrders(300);
  loadPage().states.markShown(orders);
  const { states, deliver } = loadPage();
  const countStates = () => Object.keys(JSON.parse(localStorage[`order-states/${GUARD}`])).length;

  states.setState(orders[299], "confirmed");
  assert.equal(countStates(), 300);

  deliver([orders[0]]);
  states.setState(orders[299], "dismissed");
  assert.equal(countStates(), 201);
});

test("an order that another page has confirmed stops sounding", () => {
  const [first, second, orders] = [loadPage(), loadPage(), createOrders(1)];
  [first, second].forEach(({ deliver }) => deliver(orders));
  assert.deepEqual(second.states.getUnconfirmedOrders(), orders);

  first.states.confirmOrder(orders[0]);
  second.states.onStorageChanged({ key: `order-states/${GUARD}` });

  assert.deepEqual(second.states.getUnconfirmedOrders(), []);
});
