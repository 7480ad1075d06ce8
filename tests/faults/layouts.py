"""The clusters that a campaign can start, and the faults that only some of them can meet."""

import time

from injector import fault, kill_at_once, killed
from launch_support import marked
from s3_support import S3Server
from site_support import SiteBucket, SiteFolder
from testbed import NETWORK, Cluster, make_network, wait_until

WORKERS = [3, 2, 1, 1, 1]  # It takes three on a machine to share a bulletin.
STORES = ["folder", "bucket"]
PATIENCE = 180  # No promise, so busy cores needn't be told apart.
LAYOUT_KINDS = {}


def add_layout_options(parser):
    layout = parser.add_argument_group("the layout")
    layout.add_argument("--machines", type=int, nargs="+", default=WORKERS, metavar="WORKERS", help="on each")
    layout.add_argument("--coordinators", type=int, choices=[3, 5], default=3)
    layout.add_argument("--voter", action="store_true", help="a fourth, on a machine of its own")
    layout.add_argument("--racks", type=int, default=0, help="how many the worker machines are dealt to")
    layout.add_argument("--team", type=int, default=0, help="force teams of up to this size")
    layout.add_argument("--site", choices=STORES, help="keep large data in the site's store")
    layout.add_argument("--files", choices=STORES, help="a further client, whose inputs and outputs are there")


def start_cluster(options, settings):
    """Gives the cluster, and the load's options that go with it. The servers end with the namespaces."""

    def start_server(name, port):
        server = S3Server(root / name, f"{NETWORK}.254", port)
        server.start()
        return server

    root, site, place = options.folder.resolve(), None, []
    root.mkdir(parents=True, exist_ok=True)
    make_network()
    if options.site:
        site = SiteFolder(root / "site") if options.site == "folder" else SiteBucket(start_server("site", 9000))
    if options.files == "folder":
        (root / "files").mkdir()
        place = ["--place", marked(root / "files")]
    elif options.files:
        server = start_server("files", 9001)
        account = ["--s3", server.write_account(root / "s3.toml")]
        settings, place = settings + account, ["--place", f"s3://{server.make_bucket()}", *account]
    settings = settings + (["--team", options.team] if options.team else [])
    cluster = Cluster(root, options.machines, settings, options.coordinators, options.voter, options.racks, site)
    if site and not wait_until(site.is_labelled, PATIENCE):
        raise RuntimeError(f"the site's store wasn't taken into use; see {root / 'logs'}")
    return cluster, place + (["--large"] if site else [])


def expect_service(scene):
    if not wait_until(scene.cluster.admin.health, PATIENCE):
        scene.seen["problems"].append(f"the others didn't serve within {PATIENCE} s")


@fault("coordinator", 1, among=LAYOUT_KINDS)
def voter_loses_its_disk(scene):
    voter = scene.cluster.voters[3]
    yield from killed(voter, meanwhile=voter.erase_disk)


@fault("coordinator", 3, stops_store=True, among=LAYOUT_KINDS)
def two_of_five_crash(scene):
    scheduler = scene.cluster.scheduler()
    for victims in killed(scheduler, scene.rng.choice(scene.other_voters(scheduler))):
        yield victims
        expect_service(scene)


@fault("majority", 1, among=LAYOUT_KINDS)
def one_stays_down_after_a_power_cut(scene):
    """With four or five voters, the others must serve without it."""
    absent = scene.cluster.scheduler()
    kill_at_once(scene.cluster.machines)
    for machine in scene.cluster.machines:
        if machine is not absent:
            machine.start()
    yield absent.host
    expect_service(scene)
    absent.start()


@fault("worker", 3, among=LAYOUT_KINDS)
def rack_crash(scene):
    """It counts as one fault, so it may cost no quick checkpoint."""
    rack = scene.worker_machine().rack
    assert rack, "it needs --racks"
    yield from killed(*(each for each in scene.cluster.worker_machines if each.rack == rack))


@fault("worker", 2, among=LAYOUT_KINDS)
def machine_drains_fully(scene):
    admin, machine = scene.cluster.admin, scene.worker_machine()

    def is_drained():
        return {each["state"] for each in admin.workers() if each["host"] == machine.host} == {"drained"}

    wait_until(lambda: [admin.drain(machine.host)], PATIENCE)
    since = wait_until(is_drained, PATIENCE) and time.time()
    yield machine.host
    if since:
        scene.seen["drained"] = [since, time.time()]
    else:
        scene.seen["problems"].append(f"it wasn't drained after {PATIENCE} s")
    wait_until(lambda: [admin.drain(machine.host, False)], PATIENCE)


@fault("space", 4, stops_store=True, among=LAYOUT_KINDS)
def site_outage(scene):
    with scene.cluster.site.outage():
        yield "the site's store"
