// A device of HiveMQ's client, which checks the protocol strictly, leaves one node and finds its commands at another. MQTT_URLS has three nodes.

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt3.Mqtt3BlockingClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3Client;
import java.net.URI;
import java.util.concurrent.TimeUnit;

public class Session {
    static Mqtt3BlockingClient client(int node, String id) {
        URI url = URI.create(System.getenv("MQTT_URLS").split(" ")[node]);
        String[] login = url.getUserInfo().split(":");
        return Mqtt3Client.builder().identifier(id).serverHost(url.getHost()).serverPort(url.getPort())
            .simpleAuth().username(login[0]).password(login[1].getBytes()).applySimpleAuth().buildBlocking();
    }

    static void check(boolean holds, String what) {
        if (!holds) {
            System.out.println("wrong: " + what);
            System.exit(1);
        }
    }

    public static void main(String[] args) throws Exception {
        var before = client(0, "java");
        check(!before.connectWith().cleanSession(false).send().isSessionPresent(), "a new session is present");
        before.subscribeWith().topicFilter("java/#").qos(MqttQos.EXACTLY_ONCE).send();
        before.disconnect();

        var centre = client(1, "java-centre");
        centre.connect();
        int count = 200;
        for (int i = 0; i < count; i++) {
            centre.publishWith().topic("java/" + i).qos(i % 2 == 0 ? MqttQos.AT_LEAST_ONCE : MqttQos.EXACTLY_ONCE).send();
        }

        var after = client(2, "java");
        try (var messages = after.publishes(MqttGlobalPublishFilter.ALL)) {
            check(after.connectWith().cleanSession(false).send().isSessionPresent(), "the session is gone");
            for (int i = 0; i < count; i++) {
                var message = messages.receive(60, TimeUnit.SECONDS).orElseThrow();
                check(message.getTopic().toString().equals("java/" + i) && message.getQos() == MqttQos.AT_LEAST_ONCE, "message " + i + " is " + message);
            }
        }
        after.unsubscribeWith().topicFilter("java/#").send();
        System.out.println("passed");
        System.exit(0);
    }
}
