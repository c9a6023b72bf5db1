"""The web page in headless Chromium."""

import contextlib
import json
import os
import shutil
import threading
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys

import synthetic_overview
from background_load import keep_creating_files
from http_client import send_request
from local_cluster import run_wutong, wait_until

HOSTILE_NAME = b'<img src=x onerror=alert(1)>"&amp;\n\x1b[2J\xe2\x80\xae\xff\xe6\xa2\xa7'
ESCAPED_PATH = r'/<img src=x onerror=alert(1)>\"&amp;\n\x1b[2J\u202e\xff梧'


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "window-size=1440,1040"] + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        yield driver


def get_texts(browser, selector):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)",
        selector)


def test_page_follows_real_cluster_and_keeps_names_as_text(cluster, browser):
    directories = [mount / os.fsdecode(HOSTILE_NAME) for mount in cluster.mounts[:2]]
    directories[0].mkdir()
    url = cluster.get_web_url(1)
    with keep_creating_files(*directories, size=20_000, interval=0.005):
        browser.get(url)
        expected_cell = f"inode {directories[0].stat().st_ino}"
        wait_until(lambda: get_texts(browser, "#directories td")[:3:2] == [expected_cell, "2"])
        assert "onerror" not in send_request(url, "/api/overview", "GET",
                                             {"Authorization": "Bearer " + "0" * 32})[1]
        browser.get(run_wutong("web", cluster.mounts[1]).stdout.strip())
        wait_until(lambda: get_texts(browser, "#directories td")[:1] == [ESCAPED_PATH])
        assert browser.current_url == url
        assert get_texts(browser, "img") == []
        assert get_texts(browser, "#health, #nodes .headline") == ["ok", "3 of 3 up"]
        assert get_texts(browser, "#latency-chart b")[0].endswith("s")
        assert "onerror" not in send_request(url, "/metrics")[1]
    assert browser.get_log("browser") == []
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(resource.startswith(url) for resource in resources)

    assert json.loads(run_wutong("info", directories[0], "--json").stdout)["path"] == ESCAPED_PATH
    assert ESCAPED_PATH in run_wutong("info", directories[0]).stdout
    assert ESCAPED_PATH[1:] in run_wutong("info", directories[0] / "absent", check=False).stderr

    cluster.kill_nodes(2)
    wait_until(lambda: get_texts(browser, "#map .down") == ["node2\ndown\ndisk use unknown"])
    assert "NODE_DOWN" in get_texts(browser, "#warnings b")
    assert get_texts(browser, "#nodes .secondary") == ["2 of 3 controllers up; down: node2"]
    cluster.kill_nodes(0)
    wait_until(lambda: get_texts(browser, "#warnings b") == ["NO_CONTROLLER"])
    assert get_texts(browser, ".headline") == ["Unknown"] * 4
    addresses = ["%s:%d" % cluster.get_address(index) for index in (0, 2)]
    wait_until(lambda: all(address in get_texts(browser, "#warnings .secondary")[0]
                           for address in addresses))
    wait_until(lambda: "no answer from node" in get_texts(browser, "#warnings li")[0])
    assert get_texts(browser, "#legend > span")[0].endswith("3 in an unknown state")
    cluster.kill_nodes(1)
    wait_until(lambda: get_texts(browser, "#health") == ["this node does not answer"])


def test_failed_write_is_counted_and_logged_with_escaped_name(create_cluster):
    cluster = create_cluster(2, disk_size="64M")
    with pytest.raises(OSError):
        (cluster.mounts[0] / os.fsdecode(HOSTILE_NAME)).write_bytes(bytes(100 << 20))
    assert cluster.get_metrics(0)["fuse_failed_writes_total"] > 0
    log = cluster.read_log(0)
    assert ESCAPED_PATH in log and "\x1b" not in log


@contextlib.contextmanager
def open_synthetic_page(browser, has_racks=True):
    with synthetic_overview.create_server(has_racks) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        browser.get("http://{}:{}/".format(*server.server_address))
        wait_until(lambda: len(get_texts(browser, "#map .node")) == synthetic_overview.NODE_COUNT)
        yield
        browser.get("about:blank")
        server.shutdown()


def get_bottom_position(browser, element_id):
    return browser.execute_script(
        "return document.getElementById(arguments[0]).getBoundingClientRect().bottom", element_id)


def wait_for_refresh(browser):
    source = get_texts(browser, "#source")
    wait_until(lambda: get_texts(browser, "#source") != source)


@pytest.mark.parametrize("has_racks", [True, False])
def test_map_of_600_nodes_fits_one_screen(browser, has_racks):
    with open_synthetic_page(browser, has_racks):
        assert get_texts(browser, "#map .down") == ["×"] * 4
        assert len(get_texts(browser, "#map .domain-nodes")) == 15
        assert get_texts(browser, "#resync .headline") == ["60%, 9 min left"]
        assert get_texts(browser, "#capacity .headline")[0].endswith(" TiB free")
        assert get_bottom_position(browser, "legend") < 720
        assert len(get_texts(browser, "#directories td")[0]) > 80
        assert get_bottom_position(browser, "latency-chart") < 900
        browser.find_element("id", "filter").send_keys("render342")
        assert len(get_texts(browser, "#map .node:not(.filtered)")) == 1
        assert get_texts(browser, "#node-detail")[0].startswith("render342 (10.0.8.22:7400): down")
        browser.find_element("css selector", "option[value=disk]").click()
        assert len(get_texts(browser, "#map .scaled")) == 595


def test_map_of_100_nodes_names_slow_node_and_its_cause(browser, monkeypatch):
    monkeypatch.setattr(synthetic_overview, "NODE_COUNT", 100)
    edit_overviews(monkeypatch,
                   lambda overview: overview["status"]["nodes"][17].update(slow_cause="disk"))
    with open_synthetic_page(browser):
        assert get_texts(browser, "#map .slow") == ["S"]
        assert "S1 slow" in get_texts(browser, "#legend > span")
        assert get_bottom_position(browser, "legend") < 720
        browser.find_element("id", "filter").send_keys("render017")
        assert "up, slow disk" in get_texts(browser, "#node-detail")[0]


def test_long_path_is_wholly_visible(browser, monkeypatch):
    path = "/" + "/".join(["sequence"] * 50)
    edit_overviews(monkeypatch,
                   lambda overview: overview["activity"]["directories"][0].update(path=path))
    with open_synthetic_page(browser):
        assert get_texts(browser, ".path")[0] == path
        assert browser.execute_script("""
            const [cell, text] = [".path", ".path span"].map(
                selector => document.querySelector(selector).getBoundingClientRect());
            return cell.left <= text.left && text.right <= cell.right + 1;""")


def test_refresh_keeps_focus_and_selected_text(browser):
    with open_synthetic_page(browser):
        browser.find_element("id", "operation").click()
        wait_for_refresh(browser)
        assert len(get_texts(browser, "#operation:focus:open")) == 1
        browser.switch_to.active_element.send_keys(Keys.ESCAPE)

        browser.execute_script("getSelection().selectAllChildren(document.querySelector('li b'))")
        wait_for_refresh(browser)
        assert browser.execute_script("return getSelection().toString()") == "NODE_DOWN"


def test_keyboard_selects_nodes(browser):
    with open_synthetic_page(browser):
        browser.find_element("id", "map-mode").send_keys(Keys.TAB)
        browser.switch_to.active_element.send_keys(Keys.ARROW_RIGHT)
        wait_for_refresh(browser)
        label = browser.switch_to.active_element.get_dom_attribute("aria-label")
        assert label.startswith("render001 ")
        assert get_texts(browser, "#node-detail")[0].startswith("render001 ")


def test_page_fits_a_phone(browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": False})
    with open_synthetic_page(browser):
        page_width = browser.execute_script("return document.documentElement.scrollWidth")
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert page_width <= 390


def edit_overviews(monkeypatch, edit_overview):
    make_overview = synthetic_overview.make_overview

    def make_edited_overview(has_racks):
        overview = make_overview(has_racks)
        edit_overview(overview)
        return overview

    monkeypatch.setattr(synthetic_overview, "make_overview", make_edited_overview)


@pytest.mark.parametrize("row_index", [1, 8])
def test_selected_path_survives_reordering_of_rows(browser, monkeypatch, row_index):
    with open_synthetic_page(browser):
        paths = get_texts(browser, ".path")
        browser.execute_script("getSelection().selectAllChildren(arguments[0])",
                               browser.find_elements("css selector", ".path span")[row_index])
        edit_overviews(monkeypatch, lambda overview: overview["activity"]["directories"].reverse())
        wait_until(lambda: get_texts(browser, ".path") == paths[::-1])
        assert browser.execute_script("return getSelection().toString()") == paths[row_index]


def test_right_to_left_names_keep_their_direction_and_order(browser, monkeypatch):
    path = "/\u05d0\u05d1/\u05d2\u05d3"
    edit_overviews(monkeypatch,
                   lambda overview: overview["activity"]["directories"][0].update(path=path))
    with open_synthetic_page(browser):
        positions = browser.execute_script("""
            const walker = document.createTreeWalker(document.querySelector(".path"),
                                                     NodeFilter.SHOW_TEXT);
            const [range, positions] = [new Range(), []];
            while (walker.nextNode()) {
              for (let index = 0; index < walker.currentNode.length; ++index) {
                range.setStart(walker.currentNode, index);
                range.setEnd(walker.currentNode, index + 1);
                positions.push(range.getBoundingClientRect().left);
              }
            }
            return positions;""")
    drawn_text = "".join(character for _, character in sorted(zip(positions, path)))
    assert drawn_text == "/\u05d1\u05d0/\u05d3\u05d2"


def test_removed_node_has_no_detail_line(browser, monkeypatch):
    with open_synthetic_page(browser):
        browser.find_element("id", "filter").send_keys("render599")
        assert "render599" in get_texts(browser, "#node-detail")[0]
        edit_overviews(monkeypatch, lambda overview: overview["status"]["nodes"].pop())
        wait_until(lambda: len(get_texts(browser, "#map .node")) == 599)
        assert "render599" not in get_texts(browser, "#node-detail")[0]


def test_long_path_is_cut_between_characters(cluster, browser):
    name = "梧" * 80
    directory = cluster.mounts[0] / name / name / name / "xyzw"
    directory.mkdir(parents=True)
    with keep_creating_files(directory, interval=0.005):
        browser.get(run_wutong("web", cluster.mounts[0]).stdout.strip())
        wait_until(lambda: f".../{name}/{name}/xyzw" in get_texts(browser, ".path"))


def test_unknown_ancestor_is_shown_by_its_st_ino(cluster, browser):
    directory = cluster.mounts[0] / "parent" / "child"
    directory.mkdir(parents=True)
    expected_paths = {f"<inode {directory.parent.stat().st_ino}>/child", "/renamed/child"}
    descriptor = os.open(directory, os.O_RDONLY)
    with keep_creating_files(Path(f"/proc/self/fd/{descriptor}"), interval=0.005):
        (cluster.mounts[1] / "parent").rename(cluster.mounts[1] / "renamed")
        browser.get(run_wutong("web", cluster.mounts[0]).stdout.strip())
        wait_until(lambda: expected_paths & set(get_texts(browser, ".path")))
    os.close(descriptor)


def test_maintenance_and_failed_disk_have_their_own_states(browser, monkeypatch):
    def edit_overview(overview):
        nodes = overview["status"]["nodes"]
        nodes[200].update(state="down", is_in_maintenance=True)
        nodes[17]["disks"].append(
            {"path": "/dev/sdb", "state": "failed", "capacity_bytes": 100, "used_bytes": 99})

    edit_overviews(monkeypatch, edit_overview)
    with open_synthetic_page(browser):
        assert get_texts(browser, "#map .down") == ["×"] * 4
        assert get_texts(browser, "#map .maintenance") == ["M"]
        assert get_texts(browser, "#nodes .secondary") == [
            "2 of 3 controllers up; in maintenance: render200"]
        assert get_texts(browser, "#map .faulty") == ["B"]
        assert get_texts(browser, "#capacity .secondary")[0].endswith("fullest disk is at 89%")
        browser.find_element("id", "filter").send_keys("render017")
        assert "up, disk /dev/sdb failed" in get_texts(browser, "#node-detail")[0]


def test_path_of_exceeded_quota_needs_the_key(cluster):
    directory = cluster.mounts[0] / "secret-show"
    directory.mkdir()
    for index in range(3):
        (directory / str(index)).touch()
    run_wutong("quota", "set", directory, "--files", 1)
    url, key = run_wutong("web", cluster.mounts[0]).stdout.strip().split("#key=")
    wait_until(lambda: "secret-show" in send_request(url, "/api/overview", "GET",
                                                     {"Authorization": f"Bearer {key}"})[1])
    overview = send_request(url, "/api/overview")[1]
    assert "secret-show" not in overview
    details = {warning["code"]: warning["detail"]
               for warning in json.loads(overview)["status"]["warnings"]}
    assert details["QUOTA_EXCEEDED"].endswith(f'"inode {directory.stat().st_ino}"')
